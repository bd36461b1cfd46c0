# A confined admin was refused parts of two key commands, or told of no Clears

**Found by** an independent tester (a model), on real processes.

**How it showed.** East is served by north's nodes. East's admin gave `key revoke`. The order committed, and the command then exited 2 with "may not see north", and listed no Clears. `key rotate --region east` was refused the same way. An admin of both regions got exit 0, and "0 runs of Clear windows rest on the key", which was false.

**Cause.** The commands picked the folder of the agent's home, and then named that home as the request's region. To a confined caller, that name is a region of the roster.

**Found in the fix,** by a reading of the code, and then seen in the test: an admin of two regions with their own nodes was told of no Clear at her second region's places. Those nodes withhold their guests from her, so the agent seemed to be none.

**Fix.** `key rotate` keeps the region that was typed. `RestingClears` names no region if the caller is confined, or if the home was split, where its name also stands for less than it serves. For a guest that is withheld, it goes by the copies of those places at the agent's home. A confined caller is told that the list is only of her regions.

**Guessed wrongly.** The home's slice would not do as it is, since it awaits nobody at a foreign place. It is judged as a mission with no homes.

**Test.** `ConfinedKeysTest`, all of whose six checks failed before. The tester's two scripts passed, and it replaces them. The case of a split home has no test.

**Found in the fix** by another independent tester (a model): in a cut, an admin of two regions got no list and exit 4, as the wider question needed both. The home's name is given again where it stands for all that those nodes serve. The cut was not rerun.
