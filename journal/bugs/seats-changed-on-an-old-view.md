# Seats were changed, or counted, on a view that was out of date

Three faults that cost availability, and no answer. The simulator found them all ([witnesses-simulator.md](../witnesses-simulator.md)).

## A node that had been cut off unseated sound machines

**How it showed.** A member came back from a cut and replaced a council of five by itself, a dead machine and one other. The next
failure stopped the directory, though five machines of seven were sound.

**Cause.** It had found every seat silent during the cut, and acted on that.

**Fix.** A node changes no seats unless those that answer it are a quorum.

**Cost.** None that we know of, since no change can be completed without that quorum.

**Test.** `Seats.NodeThatWasCutOffUnseatsNoSoundMachine`.

## The council flapped under a one-sided cut

**How it showed.** With four machines or more, and one member unable to call another, the council changed about once a second for as long
as the cut lasted.

**Cause.** Each member goes by what it hears itself. One took the seat away, and another gave it back.

**Fix.** A member whose change was undone, and to which the seat is still silent, leaves that machine's seat alone for a minute.
At first it remembered the process, and a machine with several nodes then offered one after another. Then it remembered the
machine, and one that was restarted and failed again at once kept its seat. It now remembers all the processes that the machine had.
And only the member whose write won remembers, so that a machine which pauses twice in a row is unseated by another.

Two other cures were considered, and not built. If only the lowest member decided, the members would disagree on which that is. If a seat
were kept while its node beats, a node without a quorum would still be dropped by some and seated by others.

**Cost.** Each member that is cut from a seat still tries once a minute. A seat that every member has found disputed is kept for up to a
minute after its machine falls silent, unless its end is recorded. `status` shows meanwhile whether a failure would be survived.

**Test.** `Seats.CouncilDoesNotFlapWhileOneMemberCannotCallAnother`, and the lopsided schedules.

## A survey said that a failure would be survived, and it was not

**How it showed.** Beside a silent machine, a node changed its witnesses while a survey was under way. The next failure left it without a quorum.

**Cause.** The survey read the records first, and then waited 300 ms for the silent machine.

**Fix.** If it has waited and is about to say yes, it reads the records again.

**Cost.** Three more reads of etcd in that case.

**Test.** `Seats.SurveySeesAChangeThatIsMadeWhileItWaitsForASilentNode`.
