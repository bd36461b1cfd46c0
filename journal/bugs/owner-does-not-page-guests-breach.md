# An owner did not page a breach that only guests had made

**Loss.** A route for one region passed only incidents in which its agents took part. Only the owner knows of a joint breach, so one that two other regions' agents made together paged nobody.
The black box had noticed the silent owner, and its check had been relaxed.

**Fix.** A breach also concerns its place's home. The check is as it was.

**Test.** `IncidentBookTest.aBreachByGuestsAloneConcernsItsOwner`.
