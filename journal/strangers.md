# What arrives from strangers

A review attacked the three places where a process reads from somebody who need not know the secret: a dead node's
address, an etcd member's address, and the port for metrics. Nobody got at the data, but each could end a process,
stall it or make it grow. The faults had one cause in common. We had relied on a library's limits, and those
bound one message or one read, and not the whole exchange. So each of these readers now counts all bytes and all time
itself, below the library.

## The handshake

A server without the secret left a client 2 to 17% of its rate, with an endless stream of notices or with 100 KB of
certificates that are slow to decode. Allowing one notice and no certificate cured those two. But OpenSSL also
skips any number of empty HelloRequest messages, so a list of cases would not have been complete. A handshake now
gets 4 KiB in all.

A node remembered the ClientHellos that it had answered in a table without chaining, "since a collision only makes it
forget". Two hellos that collide evict each other for ever, and about 200 overheard ones hold such a pair. It is now an
exact set of the latest 100,000 or more. Whoever has overheard over 200,000 hellos to one process can still buy a key
exchange with each, on the thread that only shakes hands. Closing that would need a clock or a challenge in the
handshake, which we did not think worth a new wire version.

## The port for metrics

Beast's limit of 8 KiB covers neither a chunk's header nor a trailer, and one request grew a client by 500 MiB a
second. Bounding the buffer looked like the cure, and is not: fields that arrive one at a time leave the buffer as
they are parsed, and are never added up. The endpoint now reads up to the first empty line, at most 8 KiB, and only
then parses.

## etcd

| option | |
| --- | --- |
| Keep cpp-httplib, and catch the exceptions of the JSON library | Its timeout is for each read, so an answer that drips never ends. It has a hook for the body's size, but none for the header's. |
| Boost.Asio's streams | They would do, at three more descriptors for each client. |
| A socket, OpenSSL on bytes in memory, and Beast for the header | Chosen. One deadline and one count of bytes cover everything, the reader can be fuzzed without a socket, and a dependency goes. |

At first Beast also parsed the chunks of the body. The fuzzer made it fail an assertion within two minutes, with a last
chunk that arrives a byte at a time, so chunks are now read by a few lines of our own.

An answer is decoded before its member counts as having served, so nonsense moves the client on to the next member.
That showed a fault which the review had not: any service that answered `{}` said that every key was absent. An answer
must now have etcd's header, and only the keys that were asked for. Without TLS, a stranger who imitates etcd on
purpose can still lie.

Records are checked where they are decoded, against the limits that the code relies on. That cannot tell whether two
records agree, so the few places that index one record's table by another's number check for themselves. We also
changed random fields of a live cluster to wrong values within the limits, under the address sanitizer, and ran every
command against it. `tests/directory/directory_fuzz.cc` covers the decoders.

## Smaller decisions

- **A refused thread** is an error, and the work is tried again later. All threads start through `base/thread.h`.
- **`run` within a task** resumed tasks twice. It could not return an error, since a task need not have one. Making the
  queue of ready tasks reentrant took one counter, so it now works.
- **Another user's secret file** is refused, but root only gets a warning, because root may be running `status` for a
  service whose user owns the file. A password without TLS is a warning too: it is weak, and may be meant.
- **The folder's lock** was on the folder itself, which anybody who can read it can take. It is on a private file now.
