# An `off` that only a revoked key sealed kept its agent in a cell

**Found by** an independent tester (a model).

**How it showed.** After the revocation, one agent alone in the cell was a Violation in every window.

**Cause.** The stay had been reported up to `until`, and nothing took it back.

**Fix.** As for [a revoked key's markers](revoked-marker-proves-false-stay.md).

**Test.** `WithdrawnFactTest.aRevokedKeysMarkersProveNoStayAfterTheTheft`.

**Cost.** None beyond that fix's.
