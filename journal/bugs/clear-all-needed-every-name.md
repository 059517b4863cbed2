# A clear of all lists cleared none if one name could not be read

**Found by.** A tester of the calls, by reading. A story then showed it.

**How it showed.** With a part of the catalogue lost or out of reach, `clear_all` failed and left the account's orders in all the sound lists. Its answer was true, but after a loss it never worked again.

**Cause.** It needed all names before it began, though it goes on past lists that fail.

**Fix.** It clears the lists whose names it could read, and then fails as it does for a list. If names are lost, it also looks for heads in all memory, since two testers' scripts showed that most whole lists were missed otherwise.
It takes the lists in random order, so that a repeated call does not give up the same ones.

**Cost.** While names are lost, each such call reads three words of every slot. Such a call now ends `unknown` if it has cancelled anything. `names` still fails, as P12 demands.

**Test.** `LostList.ClearOfAllLists*`. None covers the order.
