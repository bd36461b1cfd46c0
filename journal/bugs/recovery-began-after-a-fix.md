# The documented recovery left out an action that a fix had overtaken

**Found by** an independent tester (a model).

**How it showed.** `clients/recovery_skips_overtaken_action`. The C client had it too.

**Cause.** `crashed_after_ms` was the time of the latest event of any type.

**Fix.** It is the time of the latest action, or the run's start. It also lies after the program's own last `blind`, which a longer `recovered` would have lifted.

**Test.** `test_a_recovery_begins_*` in `robot-clients/tests/wire.py`.

**Cost.** A program whose own log dates an action later than it told `record` gives its last action twice. A later fix used to hide that.

**Options.** An action that another action has overtaken, or that shares its millisecond, is still left out. The client could drop repeats from a longer replay only if both carried one `t`, which `record` does not demand; otherwise every replayed action would count twice.
