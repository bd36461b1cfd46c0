# A late record took the blame for an offender's contradiction

**Found by** the simulation (`--restores 1`, seed 18), once its check asked what explains each contradicted Clear.

**How it showed.** An agent with a `max_emit` of 0 emitted, and broke a zone's Clear. The Clear was marked, but no `limits` Violation named it
in `contradicts`.

**Cause.** The shard blamed whichever of the proof's agents had last sent a breach or a late record. It did not ask whether that record was among the
proof's events. A budget's proof takes a round trip, in which any late record could come.

**Fix.** The shard keeps the numbers of each agent's late records. One that the proof does not name is blamed only if none of its agents has a breach.

**Test.** `ExplanationTest.andNotToALateRecordThatHasNoPartInIt`. It was not run on real processes.

**Cost.** A notice of a few bytes to every shard for each late record, where there was one for each window. Up to 64 ranges for each agent in a shard's state.

**Options and wrong guesses.** Always preferring a breach would blame an old one for what a late record did. A stay's range can hold a late record that
changed nothing, which is then still blamed if it came after the breach.
