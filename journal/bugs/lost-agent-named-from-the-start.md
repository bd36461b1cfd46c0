# `missing` named a lost agent from its first event, and beyond its reach

**Found by** an independent tester (a model).

**How it showed.** While a squad mate was unsealed, an Unknown named a lost agent as if it had never been heard.

**Cause.** With no view of the squad complete, the roster's stood in.

**Fix.** An open window's record goes by the most that any view has of each lost agent. Settling is unchanged.

**Test.** `ExplanationTest.aLostAgentIsNamedByWhatItSealedWhileASquadMateIsAwaited`, seen to fail.

**Cost.** None.
