# After one late answer, a camera counted as idle for good

**Found by** an independent tester (a model).

**How it showed.** The agent's questions were lost for 4 s, one got through, and they were lost again. The camera streamed meanwhile, and the site was Clear.

**Cause.** A late answer made it a camera that does not answer regularly, and those are never overdue.

**Fix.** A named camera that has once answered regularly, or has told its abilities, stays one that answers.

**Test.** `UnannouncedStateTest.oneAnswerBetweenTwoOutagesDoesNotHoldThroughTheSecond`, seen to fail.

**Cost.** None for a camera that goes on answering.
