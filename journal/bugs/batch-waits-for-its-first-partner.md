# A batch went on waiting for a silent survivor after its move had retreated

**Found by** `FencedMoveTest`, when unrelated changes shifted its seeds: an agent got nothing acknowledged for 5.0 s. Six of 72 seeds with a cut did so.

**Cause.** A batch is sent to the partners that its squad had when it came. In the joint state that is the other survivor alone. The retreat after 2 s
made the leaver a partner again, but the batch waited out its 4 s. Its link was then refused, and the agent's second try was acknowledged a second later.

**Fix.** At each new placement, a stream appends again every unfinished batch whose squad has gained a partner, for the same link and credit.
That is what the agent's own repeat would do.

**Test.** `FencedMoveTest`, whose bound is now 3.5 s and was 5. With a cut it took 3.5 to 5.0 s whenever a survivor was the victim. The worst of 288 runs is now 3.1 s.

**Cost.** The batches that are under way as a move finishes or retreats are sent twice.

**Not chosen.** Failing those batches at once: the refusal ends the link, and an agent may rest for 2 s before it calls again.
