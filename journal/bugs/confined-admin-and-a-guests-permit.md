# A confined admin could not end a guest's permit

**How it showed.** An independent tester (a model) had south's admin end a permit at south's zone, whose holder was north's. It was refused with "another order has changed", and so was any new permit at that zone.

**Cause.** `permit add` and `permit end` restated the whole place, as the command had read it. A confined reader is not shown other regions' holders, so the place differed from the real one. The refusal was lucky: the order would have dropped those holders.

**Fix.** For a confined admin both commands now name the permit, and the nodes edit the full mission (`PermitGrant`, `PermitEnd`). The only right that is checked is that to the place. Adding by name waits for `cluster finalize`; until then the command restates the place as before.

**Options.** Showing the holders would tell a confined admin another region's names. So would a refusal of an unknown holder, so the nodes check none. To keep catching misspelt names of their own, the command wants `agent:` or `squad:` before a name that it cannot see.

**Not covered.** `mission apply` from a confined export is still refused for a place at which hidden agents hold a permit.

**Test.** `GuestsPermitTest`, on real processes.
