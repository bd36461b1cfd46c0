# A retirement raced with its first window (K18)

**Found by** an independent tester (a model).

**How it showed.** An order given just before a window's edge counted from that edge, and the shard had already published that window's Violation by
the agent's `off`.

**Cause.** An end of service had neither the lead nor the fence of other changes.

**Fix.** Without `from` it has the same lead. Any end that lies more than half a window ahead is fenced.

**Test.** `OrderFenceTest`.

**Cost.** A retirement counts 3 s and half a window later, and one that lies ahead needs every shard to be up.

**Options and wrong guesses.** An end that is dated earlier is the operator's word on the past. It cannot be fenced, and must not be refused, so
Violations that were already given stay.
