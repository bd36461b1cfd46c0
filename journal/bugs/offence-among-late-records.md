# Beside a late record, the wrong offender or none may be named (open)

**Found by** a reading of the code, and the simulation: `--arrivals 1`, seed 77003138.

**How it shows.** The Clear is marked `contradicted` with all its events, and the agent's `limits` Violation is given. But no Violation has that Clear in `contradicts`. In one case a zone's proof
runs from an honest emission to a late one, with the offence between them. In the seed, the only piece is a late record's own fix, in a window whose breach the shard already had.
In seeds 77004446 and 920006719 an offender is named whose breach had no part in that Clear: its range runs on into later windows.

**Cause.** A proof is ranges of numbers. Only their ends are sure to be pieces, and nothing says whether a late record counts by what it holds or by its own fix.

**Tried.** [Fresh offences](needless-late-record-hides-offender.md) settle the cases in which an end of the range is timely. To blame any offence inside the range would also name an agent that
emitted, broke its speed, and then sent the late emission that the proof does need. An exact answer needs totals and stays that keep late pieces apart, which changes what squads report.

**Test.** `BlameTest.anOffenceBetweenAnHonestPieceAndALateOneIsNamed` is expected to fail.
