# Python raised no `farlist.Error` for a deadline of NaN

**How it showed.** A tester gave `connect` a `deadline_s` of NaN, and one of minus infinity. Neither raised a `farlist.Error`, where 0 and -1 raise `Invalid`.

**Cause.** The number was rounded to milliseconds before its range was checked, and `math.ceil` raises errors of its own for both. So it did for a huge negative number, which overflows as it is multiplied.

**Fix.** A deadline that is not above 0 raises `Invalid` before any arithmetic. **Cost.** None.

**Test.** Three of the five cases of `test_a_deadline_that_is_not_positive_is_invalid` fail without the fix.
