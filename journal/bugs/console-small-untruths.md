# The console miscounted, dropped times, and kept a tab signed in

**Found by** an independent tester (a model), in Chromium.

**How it showed.** A lost agent that broke its limits was subtracted twice. `&at=` took only one form of time, and showed the present for
the rest. Signing out left other tabs able to give orders. Lists of nodes and agents read as current while the feed was silent, and "Nobody
blocks" stood beside a lost agent that "blocks".

**Cause.** Each was a slip of its own.

**Fix.** Clear agents are counted directly. The address takes the time box's forms, or says that it cannot. Tabs follow the stored token.
Those lists are marked stale with the feed, and lost evidence is called doubt.

**Test.** `ConsoleAttentionTest` has them all.

**Cost.** None.
