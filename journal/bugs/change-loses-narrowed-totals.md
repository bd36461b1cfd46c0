# A change during a replay lost a zone's totals, and gave a false Clear

**Found by** the simulation, `--changes 1` seed 21000000166, before any release.

**How it showed.** A zone with a permit was Clear over fifteen seconds of emissions by an agent that had none.

**Cause.** Where the roster has a say in what counts, a change takes back the totals from its time on, and the squad folds anew. The leader
dropped the repeats as known, since it had not yet applied the change. An outbox could also merge a repeat into the outdated total.

**Fix.** No fact of such a zone or cell is `knowsForGood`, and totals of different versions have different keys.

**Test.** `WithdrawnFactTest.whereTheRosterHasASayNoRepeatIsDropped`.
