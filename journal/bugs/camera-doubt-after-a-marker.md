# Doubt about a camera costs a cell its Clear after a marker (open)

**Found by** running the manual's example of a log that is played through an agent.

**How it showed.** The ArduSub log's camera never answers, so it is always in doubt. Of 28 sealed windows its cells had 7 Clear. `check` gives 20 of 27 for the imported trace.
No verdict was wrong.

**Cause.** A blind with no fix puts the position in doubt too. So the agent moves a blind about a camera back to the last fix, and gives it that fix. It cannot move one
behind a marker, and the camera's blinds let the window be marked before its next position comes.

**A fix** could hold the marker until that position, or let such a blind deny no place. Neither was tried, since the bug was found too late for a tester to check them.

**Test.** `NarrowDoubtTest.justAfterAMarkerItDoes`, which is expected to fail.
