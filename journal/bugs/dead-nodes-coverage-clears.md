# A dead node's view of a squad cleared a site

**Found by** an independent tester (a model).

**How it showed.** A primary was killed. Its robot was carried 22 km to a site, sealed there, and fell silent. The site was Clear.

**Cause.** A shard keeps each stream's view of a squad, and any one may excuse an agent. Only the word that the agent has strayed corrects an old
view, and that was sent only while the event was unsealed.

**Fix.** Coverage carries the last strayed number for good, to every shard, and each view that has not sealed it stops excusing the agent. A fix that
was too fast counts as strayed once it is sealed, even if it was within the newest anchor's reach. No outline speaks for such an agent.

**Test.** `OutdatedExcuseTest.aFormerReplicasViewDoesNotExcuse...` and `norOneThatOutranItsSpeedLittleByLittle`.

**Cost.** An agent that has ever strayed sends its entry to all shards in each window.

**Options and wrong guesses.** Sending the number was not enough: the test still failed, since the live replica's own outline, up to a window old,
excused the agent too. Dropping a dead node's view would lose true coverage, and needs a way to tell that it is dead.
