# A neighbour's proof made the owner miss a Violation

**Found by** `sweep --growth-to-twelve 1 --from 3000000001`. It needs no added region.

**How it showed.** After a long jam, the owner settled as Unknown a window that its neighbour had shown broken.

**Cause.** The totals came first, so the window was archived as broken while its events were asked for. The neighbour's proof then dropped that request, to judge the window again, and a recall skips what the archive has as broken.

**Fix.** Such a request stays, and the proof answers it.

**Test.** `BorderSchedulesTest.aProxysProofAnswersARequestWhoseWindowHasLeftMemory`.
