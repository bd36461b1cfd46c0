# A backup of a spare that was still filling said that it was whole

**Found by** an independent tester (a model).

**How it showed.** `cluster backup --node n4` exited 0 while n4 was replacing a dead node. A restore of it lacked acknowledged evidence.

**Cause.** The check of copies passed over squads that the node was learning, and groups in which it had no vote yet.

**Fix.** Both now count as things that it lacks.

**Test.** `LastCopyTest.aSpareThatIsStillFillingIsNoCopy`, seen to fail.

**Cost.** None.
