# The names of real symbols

Exchanges' symbols have signs such as `+ = & : ^ @ # *`, and a list's name allowed only `A-Za-z0-9._-`.

A name is the key of its entry in the catalogue, and has 195 bits with the choice of the part. 32 plain letters need 193.4. With just those eight signs more they would need 198.

| option | longest name with a sign | why not |
| --- | --- | --- |
| A second alphabet of 88 letters, after all plain names | 30 | It was built first. But a rule with two lengths is hard to keep to, and a symbol with a suffix may well have 32. |
| One of 76 | 31 | It lacks some of `$ % ! , ( ) ~`, and still does not reach 32. |
| **The same, and 12 more bits in the entry's account and in the head** | 32 | |
| Let lower case and rare signs take two digits | 32 in upper case | Nobody could tell from the rule whether a name fits. |

Two names can now share a key, which was the first reason to reject those bits. But their numbers must then differ by a multiple of 2^195, which in base 88 changes most of their letters, and seemingly at random.
So such a pair has to be computed on purpose. `open` compares the account, so the second name never leads to the first one's list, and `create` says `exists` of it.
Base 89, with an unused digit 0, would need 13 bits, and a head has only 12 to spare.

Plain names keep their keys. Quotes and the backslash stay out, so a name needs no escaping in JSON or in a metric's label.
