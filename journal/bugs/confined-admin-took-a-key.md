# A confined admin read and re-keyed an agent that was not hers

**Found by** an independent tester (a model), on real processes, in two ways. An agent moved out of her region while a neighbour, which had it as a guest, was cut off. Or her region had an agent of the same name as another's.

**Cause.** The first node let her pass if any slice had such a row of hers, a stale guest's too. The home compared only missions, plans and routes, and a key or a join token is none of those.

**Fix.** The home checks every agent that an order names. A guest's row counts only where its home's is not known. Of two namesakes, a confined reader gets only the one in her own regions.

**Tests.** `ConfinementTest.theHomeRefusesHerAKeyOrAJoinTokenForAnothersAgent` and `aNeighboursOldCopyOfARowGivesHerNoRight`. The read of a namesake was checked only with the tester's script.
