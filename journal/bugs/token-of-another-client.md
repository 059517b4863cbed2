# `changed` hid a drop from a new shell, and from a client with a token of the same era

**How it showed.** A shell took a token, a list was dropped, and a new shell went on with that token. It named the lists that were left, and nothing said that these were all.
By reading, the library was silent too if it had itself given a token in the same era, about 50 ms, and the list had come and gone between two of its own calls.

**Cause.** A token said when it was given, but not which lists its holder had been told of. A client [guessed that from the era](changed-after-another-client.md). And the shell had no line for `is_all`.

**Fix.** A digest of the lists goes into the token's sum (CH5). Two tokens are then the same only if they stand for the same lists, so it no longer matters who gave one.
A client goes on with a token that it has given, or whose digest is that of the lists which there are now. With any other it names all, and sets `may_lack_drops`. The shell then begins with `name *`, which is every list, as in `clear`.

| option | outcome |
| --- | --- |
| Bits of the token name its client | Not built. Sixteen bits would collide once in 65,536, and leave only 22 to tell clusters and routes apart. The digest shares all 38. |
| The cluster keeps dropped names | Not built. Only that would name the very list. But tokens never expire, so it would need memory for ever, or this fix beyond a limit. |
| The shell answers `error invalid` | Not built. It would refuse a token that it can serve, and also after a mere `create`. |
| A further word on the line `end` | Not built. A reader that takes only the token would stay wrong in silence, and a strict one would break. |
| `name *` whenever `is_all` is set | Not built. Every failover would show it. |
| **`name *` only if the lists differ** | Kept. |

**Cost.** A digest cannot tell a `create` from a `drop`, so both give `name *` with another's token. So does a failover of some hundreds of homes, after which the sum has risen by too much to show the digest.
Another digest passes for a failover once in 2^28 times. The answer then still has `is_all`, and lacks only `may_lack_drops`.

**Gain.** Another's token no longer names all just because a list was created shortly *before* it. Reading the names takes a round trip less, since they are counted and no longer dated.

**What stays.** A list that comes and goes between two calls is named to nobody (P141).

**Tests.** `Changed.CH5_TokenOfAnother*`, `Changed.CH5_FailoverHidesNoDrop*` and `test_a_new_shell_names_every_list_*`. The last replaces an expected failure that wanted the list's own name.
