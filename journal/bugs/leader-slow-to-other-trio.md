# A leader whose links to another trio slowed down gradually held Violations

**Found by** an independent tester (a model).

**How it showed.** With six nodes, and 200 ms more delay each second, 11 of 40 Violations came over 5 s late. The leader's own followers stayed near it.

**Cause.** A stripe took [the detour](leader-cut-from-other-trio.md) only when acknowledgements stopped, and over a slow link they keep their spacing.
The test then showed the same mistake in the feed: a reader left a member only when that fell silent.

**Fix.** A stripe whose reports are late times its links to all members, and goes through a prompt one while the leader's is slow. A reply of the feed has its
time, and a reader leaves a member whose reply took over 1 s, at most once in 5 s.

**Test.** `PartialCutTest.alsoWhenThoseLinksSlowDownGradually` failed in all three directions, and in two with only the first fix.

**Cost.** While commits take over 500 ms, four echoes a second from each stripe to each member. Six bytes in each reply of the feed.

A detour at every late commit would also be taken when the leader is only behind, and would add to its work.
