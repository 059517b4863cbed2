# Epochs that wrap, and homes that would not stop moving

**Problem.** A fence key has 22 bits for the epoch, and we had taken four million failovers of one home for impossible. A review
showed how to get there in 29 hours: two gateways, each cut off from a different machine, push a home back and forth 40 times a
second. In epoch 2^22 the key's epoch read as zero, `collect` compared it with the directory's whole number, and freed both
live copies. These are two faults, and either mend alone would have been a bet on the other.

## The wrap

| option | why not |
| --- | --- |
| Widen the field | The key is full: it also names the home and the other copy, and clients learn routes from those. |
| Stop at the last epoch | That home could never be repaired again. |
| Compare modulo 2^22, as TCP does | A janitor whose record is half a cycle old would take live copies for garbage. |
| **Give the bits a type without an order** | Chosen. |

`ShortEpoch` can be tested for equality with a whole epoch, or completed from one. Every `<` on a key's epoch stopped compiling,
which is how we found them all. Two rules make the completion safe.

- **Ahead means a little ahead.** A key leads a known epoch by at most 4,096, and is otherwise behind. A client that is further behind
  learns nothing from a refusal, and asks the directory, as it would have without the shortcut.
- **Free nothing on an old record.** `collect` reads the record after the key, so the key cannot be more than one ahead. That is one
  read of the directory for each region that is freed, and each of those has cost a write already.

The same reading found a route's serial number, which would have wrapped at epoch 2^30, and a client's count of placements, which had
32 bits. Both now have 64. Message ids were right, but had never wrapped in a test, so they now begin 16 before the end.

## The backoff

The waits below were [later made longer](bugs/repeated-failovers.md), and now count for a whole node.

A failover is the longest wait that a gateway has, so a first failure must not wait, nor a later one that is unrelated.

| option | why not |
| --- | --- |
| A least time between any two failovers of a home, kept in its header | A real failure just after a move would wait, for everybody. It also needs a shared clock. |
| Janitors wait before they give a home another standby | The slow path needs no standby, and the home is less protected meanwhile. |
| Ask by roll call whether the node is alive | It takes seconds, and the directory. |
| **Each client counts how often a home has left a node that it suspects** | Chosen. |

A node that has failed gets no copies. So a home that comes back to a node which the client has suspected all along proves that
the fault is the client's. Only that client waits, and only for that home and that process of the node. It forgets all once the node has
answered for half a second. In the story `TugOfWar`, the home goes through about 1,800 epochs in the second ten seconds without
the backoff, and 2 or 3 with it.

The price is paid by the gateway that is cut off. It used to get its homes moved within reach each time, and now gets `unavailable`
for up to 32 s. A node that fails and recovers every second is not slowed down by this, and neither are clients that live for one call.
The wrap is safe at any rate, so that costs only copying.

**Wrong guess.** We thought that only copies could go back and forth. The simulator soon had two janitors on duty at once, of which
one kept giving up the standbys that the other made. Those now count as departures too.

**Wrong guess.** We thought that if the node then died, some client without a count would act. But all who could reach it may die with
it, and a node that stalls again and again gives everybody a count. Its homes then stood still for up to 32 s. So a client with more than
3.2 s left to wait now calls the roll, and forgets its counts if the node is absent. That costs a few writes to the directory each second
while the cut lasts, and copies nothing.

## A janitor that is cut off

Duty goes with advancing the era, which needs only one home. A janitor that could reach that home, and not some other machine, kept
the duty for good. It cannot tell its own cut from a node's death, so it does not try. After 5 s in which some node has been silent, it
marks its advances as a stand-in's for 10 s, and any other janitor takes over at once. While a machine is dead and not retired, the duty
therefore changes hands every few seconds, which stops nothing. Ordinary clients take over only when the era stands still. So if a
minimum era lags, and only then, it also lets the era stand once.

## The blank word

A store of the blank word into a filling home has to wait (B5), and the word was the bid 51,351.61. To let it through, a slot would have
to escape it, or each epoch would need a blank of its own. The first puts a test on every read, and the second only moves the bad luck
about. So the word is now one that no price, quantity or time before the year 2262 can be. Storing it is still safe, and schedules do.

## Every counter

Whatever counts up either cannot reach its end, or is made to wrap safely, or stops with an error.

| counter | width in bits | why that is enough |
| --- | --- | --- |
| The era | 46, of which 40 are the ticks of one home's word | It never wraps. At the fastest, 5 ms an era, one word lasts for 174 years, and the next home's then goes on (E7). Each leap uses up a 4,096th of a word. From the 64th home on, a word has 2^26 ticks, which last for 38 days at 50 ms, and a leap uses it up. When a word is used up and all later homes are lost, reuse and upkeep stop, and inserts end in `full`. One schedule in eight begins just before the end of a word, or before 2^32. |
| The period in the era's word | 8 | It counts in 4 ms, and stops at about a second. It only says how long others wait before they take over the upkeep. In a stand-in's word it asks for relief instead (U1). |
| A home's note of the era that was released | 64 | It is an era, and rises only by a CAS. |
| A home's minimum era | 64 | It is an era, and rises only by a CAS. |
| The tag of a closed home | 16, random | It is only tested for equality (Q6). An `--undo` would have to sleep through another and through a new `down`, whose tag is then one that it knows about once in 30,000 times. |
| A home's notes of the safe era and of its last change | 64 | They are eras. A late write can set one back, which delays a fan's reuse or a visit of the sweep. An earlier safe era is still a true one. |
| A link's version | 22 | It wraps, under E5. Those schedules begin just before that, and the narrow simulator has 5 bits. |
| A block's generation in a pointer | 10 | It wraps, under E6. Those schedules begin just before that, and the narrow simulator has 3 bits. A pointer to a stone has none (S3). |
| A block's generation in its claim and its owner | 16 | It wraps, and those schedules begin just before that. A claim also has its era, and so never repeats. The owner's is compared only with the claim that was read in the same chain, during which the block cannot be reused (F1). |
| A list's birth | 32 | It is only tested for equality. A client would have to keep a dropped list while its slot is claimed for a head an exact multiple of 65,536 uses later, and also of 65,535 eras. |
| The count of drops | 64 | It rises by at most two for each. |
| The version of an index's root, and of a page's link | 20 and 22 | They wrap. A CAS that is so late can spoil only hints (H1). |
| A home's epoch, in the directory and in clients | 32 | It never wraps: the directory refuses to go on from the last. Without R9 we saw 40 a second, at which that takes three years. Under R9 it takes centuries. If the directory goes back, a client that has seen a later epoch logs an error and does not act on it (R7). |
| The epoch in a fence key or an intent | 22 | It wraps, under R7, and a third of all schedules begin just before that. A key counts as ahead only by up to 4,096 epochs. So a region is misjudged only if no janitor has seen it for four million epochs of its home. It is then kept, and its epoch was fenced long ago. A fence key repeats only for the same two regions after an exact multiple of 2^22 epochs, and a client would have to sleep through those between two steps of one repair. |
| A reservation's nonce | 24, of which 23 are random | It only tells apart the reservations of one region for one epoch of one home. There are two only if the node restarts in the midst of a repair, and they are then equal once in 8 million times. |
| An intent's sign of life | 31, random | A repeat only makes a rival take the repair over early, which is always safe (R4). |
| A node's incarnation, and a cluster's id | 64, random | They are only tested for equality. |
| The revision of a node's record | 64 | It rises by one for each write to the directory. A client ignores an older one. |
| A node's beat | 20 for its term, 32 for the count | A node whose id has had a million processes gets no lease. At five beats a second the count lasts for 27 years. |
| The count of the directory's writes, in a mark | 12 for the generation, 36 for the count | A thousand writes a second would use up a generation in two years, and a sound cluster makes none. Each `recover` takes two generations. |
| A node's missed calls | 32 | Calling stops at 8. |
| The placements that a client has learned | 64 | It rises by one for each. |
| A message's id | 32 | It wraps, and is compared only with those of the open messages to one node. Every client begins 16 before the wrap. |
| The sequence of a ring in shared memory | 8 | It wraps. A ring has 8 entries, and each is served before it is written again. |
| The generation of a node in shared memory | 32, and 23 in a ring | It counts the node's starts. An unserved entry would have to lie in its ring for exactly 2^23 of them. |
| The generation of a path through relays | 32 | It is only tested for equality, and rises at most once in a timeout. No reply is on its way for 2^32 of those. |
| The tag of a connection, and TLS's record numbers | 64 | They rise by one for each. TLS also changes its key long before. |
| The end of the embedded directory's file | 30 | The file is only appended to, and holds about 16 million changes. After that each change fails, and says that the directory is full. |
| etcd's revision | 63 | Only the history behind it is a danger, and [compaction](../docs/deploy.md#keeping-etcd-small) removes that. |
