# In C `resolved` named another call

**How it showed.** A second tester of the clients resolved a `FARLIST_TAKE_FOR` and a `FARLIST_REMOVE_IF`, and was told of their plain forms.

**Cause.** The kind was inferred from the answer's type.

**Fix.** A spare bit of the reply's `doubt` says that the call was conditional.

**Cost.** A program that looks only for the plain kinds must look for both.

**Test.** `test_resolve_names_the_very_call_that_was_made`.
