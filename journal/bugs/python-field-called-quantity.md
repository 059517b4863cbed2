# Python refused an array of price, time, id and quantity

**How it showed.** A tester of the calls found that such arrays had worked before [fields went by their names](python-field-names.md).

**Cause.** An array had to have exactly our names.

**Fix.** If all other fields stand in their places, one of the first four may have another name, since only one meaning is left.

**Cost.** Arrays with two or more other names stay refused, since those could be swapped.

**Test.** `test_one_field_in_its_place_may_have_another_name`.
