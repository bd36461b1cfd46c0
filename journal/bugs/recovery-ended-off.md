# A recovery or an import ended a robot's `off`

- **Found by** an independent tester (a model).
- **Showed.** `sources/recovery_undoes_off` and `clients/import_undoes_off`: the parked robot's breach went untold, and it blocked its places.
- **Cause.** Any event ends an `off` in the log, also the agent's own records about the past. A skipped number ended it for good, although the recovery then showed that nothing had been missed.
- **Fix.** A source that may have missed only actions suspends the `off`, until that doubt is recovered. After a late record or a `recovered`, the agent repeats an `off` that is in force, and the limits pass over the repeat. A node of 0.6.0 would call it a breach, so the agent asks for version 6 of the protocol, which only a finalized cluster grants.
- **Test.** `RecoveryTest` and `SensorRecordTest.aParkedRobotStaysParked`.
- **Cost.** A robot's first call to a node of 0.6.0 is refused and made again. There a `recovered` waits for the end of the `off`, and a late record still ends it. A late record has no fix, so its instant is in doubt at the parking place.
- **Options.** Holding all records back needs no new form, but would hide a picture for a whole night. Having nodes carry the `off` across such records would also help old agents, but changes seals, stays, proofs and the judge, each with a risk of a false Clear. A first version forgot a suspended `off` at a restart (`off_is_not_resumed`), and also repeated the `off` of a played trace, which `sweep --arrivals 1 --from 20061040012` caught.
