# A region that was restored from before its take-over stopped itself

**Found by** an independent tester (a model): `takeover/restore_after_hand_back_stops_region`.

**Cause.** The backup has the old epoch. The nodes heard of the later one, and took themselves for the ones that it had replaced.

**Fix.** A node that joined after a stand-in, and is in service in the later epoch, takes that epoch up (`EpochWatch`, `AtlasNews.rejoin`).

**Test.** `StandInHostsTest.nodesThatWereHandedARegionTakeUpItsEpochIfTheirBackupLacksIt`.

**Options.** Refusing the backup would waste what may be the only one. Writing the epoch in `cluster restore` needs an atlas, which a newly deployed folder lacks.
