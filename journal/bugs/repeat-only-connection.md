# A connection whose lines were all repeats counted as a dead client

**Found by** an independent tester (a model), attacking the fix for a client that dies before its first line.

**How it showed.** A numbered feed sent one event again on a second connection, and closed that. Every later window was in doubt.

**Cause.** A repeat was answered before the sources heard of it, so the client seemed never to have spoken.

**Fix.** A client's first repeat tells the sources whose feed it carries. It vouches for no time.

**Test.** `SuccessionTest.aConnectionThatOnlyRepeatedANumberedLineWasNoOtherSource`, seen to fail.

**Cost.** None.
