# A revoked node served on as a stand-in, and got the new tokens

**Found** by an independent tester (a model): `takeover/revoked_host_serves_as_stand_in`.

**Cause.** `cluster revoke n4` revoked that name in its own region. The region that it hosted still took the same certificate for `n1@n4`, and sent it each configuration.

**Fix.** The command first revokes each stand-in, in the region that can tell whether it may go (`HostedStandIns`). If that region is away, it revokes the stand-in itself
when the atlas tells it (`HostWatch`). Until then other regions do not hear the stand-in, and offer its region no tokens (`Atlas.runsOnRevokedHost`).

**Test.** `StandInHostsTest.aStandInIsRevokedWithItsHost`.

**A wrong guess.** "Its host is revoked" is not enough. A take-over revokes the hosts too, and they may be alive behind a cut: the hosted region would have revoked all its own nodes.
