# A socket's missing folder was reported as a random hidden path

**Found by** an independent tester (a model).

**How it showed.** `agent run --socket nodir/s` printed only `nodir/.svts`.

**Cause.** The error came from the private folder in which the socket is made.

**Fix.** It names the socket and the cause.

**Test.** `LocalSocketTest.aMissingFolderIsNamed`, seen to fail.

**Cost.** None.
