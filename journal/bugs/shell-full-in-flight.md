# With `--in-flight`, inserts missed the room that earlier commands made

**How it showed.** A second tester of the clients cleared one list in full memory, and inserted into another. Up to all 200 inserts were `full`.

**Cause.** The shell took different lists for independent, though they share memory.

**Fix.** A clear or a drop overlaps only others of its kind. A command that is `full` beside earlier ones is repeated once they have ended, unless a later one for its key has been served.

**Cost.** In full memory commands run one at a time. Which of several overlapping inserts gets the last slot is still chance.

**Test.** `test_overlapping_inserts_get_the_room_*`.
