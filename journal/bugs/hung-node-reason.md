# A hung node's fault read "Read timed out"

**Found by** a run of the console at the standard load (K64).

**Cause.** The status passed on Java's words.

**Fix.** It says that the node gave no answer in time, and is hung, overloaded or cut off.

**Test.** `NodeReportsTest`. It was not rerun on real processes.

**Cost.** None.
