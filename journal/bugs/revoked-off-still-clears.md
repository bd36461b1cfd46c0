# A revoked key's `off` went on giving Clears

**Found by** an independent tester (a model).

**How it showed.** An agent was off near a cell when its key was revoked. Windows after the theft were Clear, and `prove` accepted them.

**Cause.** The `off` sealed nothing after the theft, but the agent's reach still grew only from its `until`. A proof took every valid
marker for one of a good key.

**Fix.** The fold lets the reach grow from the theft (`TrustedMarkers.limit`), and a proof tells revoked keys apart as a squad does.

**Test.** `WithdrawnFactTest.aRevokedKeysOffExcusesNobodyAfterTheTheft`.

**Cost.** None. [Older views](dead-view-keeps-stolen-off.md) needed a fix of their own.
