# The console said "Recorded." and recorded nothing

**Found by** an independent tester (a model), in Chromium.

**How it showed.** It followed a breach that happened again in a tab that had acknowledged it. A long note was cut in silence, and
"read-only" outlived a new sign-in.

**Cause.** The outcome of an attempt was kept by incident alone.

**Fix.** It holds only for its episode and token. A note that is too long is refused in words.

**Test.** `ConsoleAttentionTest.aBreachThatHappensAgainAsksForANewNoteAndShowsItsNewEvents`.

**Cost.** None.
