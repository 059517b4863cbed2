# A new secret, and a client that outlives its cluster

## Two secrets

A node tries the hello against each of its secrets. OpenSSL checks the binder before the key exchange, so a stranger costs two hashes instead of one, and the messages stay as they were.
A fingerprint of the secret in the hello would save that, and show an eavesdropper which clients are still to be restarted.

A line of the file used to be part of one secret. Now each is a secret, so a title or a wrapped remainder would be a weak one. Comments are skipped, and a short line or one with a space is refused.
Gateways read the file once, and must be restarted in the second step. Reading it again after a refusal was not built.

## `disconnected`

| option | outcome |
| --- | --- |
| Say it whenever etcd lacks the cluster | Dropped. A lost etcd looks the same, and `recover` brings that back. |
| Fail every operation in `Memory::recover` | Dropped. Code that is settling an update might pass that on in place of `unknown`. |
| **Change `unavailable` and `lost` as they leave a public call** | Kept. Both say that nothing changed. |
| Refuse calls as soon as the folder is gone | Dropped. Its nodes may still serve, so it takes a failed call too. The first call therefore waits for its deadline. |

Python's `Disconnected` is a kind of `Lost`. A program that follows the tutorial of 0.2.0 then keeps an update in doubt when `resolve` meets it.
