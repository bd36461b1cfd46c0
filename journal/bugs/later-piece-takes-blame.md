# A piece that only the next window needed took the blame for a Clear

**Found by** the simulation: `--arrivals 1`, seed 77003295.

**How it showed.** A late collect contradicted a site's last Clear. An offender's collect came with it, from the window after. The offender was said to contradict the Clear.

**Cause.** The proofs of neighbouring windows are joined, so the Clear's held the events of the open window too.

**Fix.** A joined proof ends with the last settled window (`Proofs.joined`).

**Test.** `BlameTest.aPieceThatOnlyTheNextWindowNeedsTakesNoBlame`, seen to fail. It was not run on real processes.

**Cost.** None.
