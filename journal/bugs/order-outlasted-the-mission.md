# The black box's order outlasted the mission

**Found by** the regional black box, on starved cores: a `mission apply` in a cut exited 2, and 4 was owed.

**Cause.** The check's. The mission's times are fixed before the cluster starts, so a slow start moves the cut towards the end. The order is tried for up to half a minute, and was then rightly told that the mission had ended.

**Fix.** A set-up that is over 15 s late begins again once, with a longer lead. The order comes first in the cut. It must now also be missing from the audit log.
For a while its refusal for the mission's end was accepted. Such a run has not shown exit 4, so it fails again.

**Wrong guess.** That giving it first would do. It took 26 s, and met the end again.

**Test.** Four real runs showed it.
