# The console gave no reason for a restore's doubt

**Found by** a reading of the code.

**How it showed.** Until `cluster resume` nothing is decided. `status` said why, and the console only that evidence was missing.

**Cause.** It did not read the nodes' `restore_doubt`.

**Fix.** The first page is headed "Nothing is being judged", with the reason and the remedy.

**Test.** `ConsoleAttentionTest.thePageSaysWhyItCannotBeBelieved`, which adds that field to a real node's answer.

**Cost.** None.
