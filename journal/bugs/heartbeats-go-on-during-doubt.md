# Nobody was told that a restored cluster judged nothing

**Found by** an independent tester (a model).

**How it showed.** A breach paged nobody, while heartbeats said "The monitor is judging".

**Cause.** Only `status` knew of the doubt.

**Fix.** Heartbeats stop, and a critical alert of the kind `restore` fires until `cluster resume`.

**Test.** `AlertSenderTest.aRestoreThatKeepsTheClusterFromDecidingPagesUntilItIsResumed`. It uses a new input, so what failed before is the
tester's script.

**Cost.** Receivers get a new kind of alert.
