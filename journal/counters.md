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
