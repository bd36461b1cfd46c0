# A feed that spoke far behind held the others for ever

**Found by** an independent tester (a model).

**How it showed.** A numbered feed spoke steadily, 70 s behind. A forbidden picture from another feed waited 70 s, and the slow feed never became `blind`.

**Cause.** The 30 s of patience counted the silence of a feed.

**Fix.** They count how long the oldest event has waited, as [each source vouches for itself](../positive-word.md).

**Test.** `LongBacklogTest.aFeedThatSpeaksFarBehindHoldsTheOthersNoLongerThanASilentOne`.
