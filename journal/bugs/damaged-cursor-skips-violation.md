# A damaged cursor was accepted

**Found by** an independent tester (a model).

**How it showed.** With one character changed, `watch` skipped a Violation.

**Cause.** A cursor had no checksum.

**Fix.** Cursors end in a CRC-32C. Those of earlier releases are still read, and cannot be checked.

**Test.** `CursorTest`.

**Cost.** About six more characters in each record of the feed.
