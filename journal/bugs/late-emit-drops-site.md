# A late emission lost the site that it named

**Found by** a reading of the code.

**How it showed.** In a unit test, a late record of an `emit` with a `site` was read without it. On time, such an event of a wire client is [doubt about collections](two-actions-on-the-wire.md).

**Cause.** The record's reader kept an emission's `kind`, and not its `site`.

**Fix.** It keeps both.

**Test.** `LateRecordTest.anEmissionKeepsTheSiteThatMakesItLookLikeACollection`, seen to fail.

**Cost.** None.
