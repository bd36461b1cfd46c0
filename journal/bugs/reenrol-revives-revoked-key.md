# A revoked key could open a new log

**Found by** an independent tester (a model).

**How it showed.** `agent reenrol --key` took a key that had come by rotation and been revoked as stolen. It then sealed Clears.

**Cause.** The check for a used key looked only at the roster's first keys.

**Fix.** No order may add a log whose key is revoked. That covers `mission apply` too.

**Test.** `MissionChangesTest.aRevokedKeyOpensNoNewLog`.

**Cost.** None.
