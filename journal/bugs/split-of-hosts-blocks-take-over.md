# `add-region` renamed the host of stand-ins, and their next take-over was refused

- **Found by** an independent tester (a model), on real processes. 0.6.0 passed its script.
- **Cause.** The atlas names a host by its region. The old nodes gave their borrowed name to the new ones, so the take-over found its stand-ins "starting" there.
- **Fix.** That `add-region` is refused until the hand-back. Renaming the host would change another region's entry, which only that region may do. Other names can still be split off.
- **Test.** `AddedRegionTest.nodesThatRunStandInsKeepTheName...`, written with the fix. The tester's script was not run again.
- **Not covered.** A cluster that 0.6.0 has already split so.
