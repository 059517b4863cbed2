# What goes into one word

**Problem.** A link must change in one 8-byte CAS, stay valid when its target's machine dies, and
never take a value twice while anybody still holds the old one.

    | home 14 | slot 16 | target's generation 10 | mark 1 | version 23 |

## Options

| field | option | what decided |
| --- | --- | --- |
| where | machine and byte offset | Failover would have to rewrite every link into the dead machine. Rejected on paper. |
| where | home and slot (kept) | The directory moves the home; no link changes. 16,384 homes of up to 43,000 slots make 700 million entries. |
| ABA | generation of the target only | Not enough with a mirror: insert B after A, then unlink it, and A's link is as before. A helper that slept through both installs B on the primary alone. The simulator's `version tag` mutant shows it. |
| ABA | a version of the word (kept) | One word changes at most once in two round trips, about 200,000 times a second on shm, so 2^23 lasts 40 s. An operation is admitted for about 0.35 s. |
| generation | none | A walk reads slots by hint before it knows the links to them, so it must be able to tell which use of the slot it read. |
| generation | 10 bits (kept) | A slot is reused at most once an era. A copy would pass for a later use only if one attempt lasted 1,024 eras while another home's floor stood still. |

## A marked link has no use for its version

Two cancels would write the same marked word (M3 in `docs/rules.md`), so a cancel that lost its answer
cannot tell its mark from a rival's. But a marked link never changes again, so its 23 version bits are
free. They hold a random signature. A cancel in doubt repeats its CAS: its own signature is a win, any
other value is a loss. That removes `unknown` from cancels in every failover that ends within the
floor's lag.

That was the first design, and it had a price. If a cancel lost its answer, *and* a rival marked the
same entry in that time, *and* both drew the same 23 bits, both were told `ok`. We accepted that, and
should not have: a matcher that is told `ok` twice fills an order twice.

| way to make it impossible | cost |
| --- | --- |
| A number for each client, from the directory | A directory write on every connect, leases, and no room once a mark must keep its version. |
| A ticket that is drawn by CAS in the entry's slot | A word that the slot does not have, and a round trip for a cancel by key. |
| `unknown` whenever a cancel in doubt finds its own mark | `unknown` on a healthy cluster, whenever a node is 15 ms late or a home is moved. |
| **The same, unless the mirror's reply proves the win** | Kept. |

One CAS wins on the mirror, so its reply is proof. A cancel keeps listening for that reply after it has
timed out, and the proof holds in the next epoch if the mirror was the copy that survived. The signature
stays, but can now only convict: another signature is a loss. What remains `unknown` is a cancel whose
reply is gone for good although its CAS ran, or whose mark was helped to the primary before the mirror died.

The simulator never saw the fault, because it narrowed versions and generations but left the signature
its 23 bits. It now has one bit there, and finds the two `ok`s as soon as the proof is taken out.

## A hint carries no generation that matters

The starting design's hints hold a 32-bit generation, and are safe because they are published only after the link.
That makes *garbage* hints merely unlikely to hurt. We moved the evidence into the slot: the inserter
sets a flag there after linking, and the slot names its list. Any 40 bits can then be tried as a hint,
and the other 88 bits of a two-word cell are left for the key (see `hints.md`). It costs one more word
in each read, 7 in place of 6, and one write that rides on a later message.

## The second layout

The CAS in one round trip ([mirrored-cas.md](mirrored-cas.md)) compares versions to tell which copy is ahead, so a marked
link must keep its version, and the signature had to go.

    link:  | home 14 | slot 16 | target's generation 10 | mark 2 | version 22 |
    slot:  | owner | link | price | time | id | value | extra | claim |

The mark says who set it: nobody, anybody, or the entry's inserter. The inserter cancels most orders, and it is one
client, so it can always recognise its own mark. Any other cancel relies on the mirror's reply, as described above. A
slot is one cache line. Its `extra` word is unused in an entry, and is kept for an account number. The dummy nodes that are
planned for the hot spot will take three of the generation's bits. That is safe only because nothing depends any more on
the fields being wide:

**Nothing can wrap.** The first design argued from time: 2^23 versions last 40 s, and an attempt is admitted for 0.35 s. But
if the janitors pause, attempts are admitted for as long as they pause. The simulator, whose fields are narrow, had to
abandon such schedules.

| option | why not |
| --- | --- |
| Wider fields | There is no room, and it would still be an argument from time. |
| Clients refuse attempts that are old by their own clocks | A client can pause between looking at its clock and sending. |
| **Whoever takes a link into the next eighth of its versions first makes its home refuse every attempt that had begun at the last such step (E5)** | Kept. It costs a few round trips once in 524,288 changes of one link, and it needs no janitor. |
| **A slot is set aside twice in each cycle of its generation, until every home refuses the attempts that could have seen it (E6)** | Kept. Minimum eras differ between homes, and an attempt that one home refuses may still be served by another. |

The simulator now runs those schedules to their end. It is thin on E5: a version wraps only 31 times in 30,000 schedules,
so a story of its own covers that rule.
