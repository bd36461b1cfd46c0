# A dead voter's last echo deposed a leader on a slow link

**Found by** an independent tester (a model), with the class alone.

**How it showed.** With one voter dead and 600 ms between the others, each counted as outpaced for good.

**Cause.** An echo's word that its sender has a quick partner never aged. It came with [the fix for a creeping
delay](leader-with-creeping-delay.md).

**Fix.** It counts for two rounds.

**Test.** `CreepingDelayTest.orIfTheThirdHasDied`, seen to fail.

**Cost.** None.
