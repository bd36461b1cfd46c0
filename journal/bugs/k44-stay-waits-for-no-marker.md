# A stay that was proved after the mission's end waited for a marker that never came

**Found by** the simulation (retention seed 1701103691, and seed 2 once a restore's fix had shifted its timing).

**How it showed.** A retired agent worked on. Its first event after the mission's end proved a stay in the last window, whose Clear was
contradicted about 3 s late.

**Cause.** A longer stay is held back while its cell is not hot, until the squad's next coverage or outline. After the end no cell is hot,
and no marker comes.

**Fix.** `Reports.canWait` holds back nothing that reaches past the mission's end. In seed 2 the Clear was then marked after 675 ms.

**Test.** `SimulationTest.evidenceExpiresDuringAStormAndNothingNeededGoes` failed without it, and passes with it.

**Cost.** None while a mission runs.
