# A standby that was behind waited 20 s for a primary that its shard could not hear (K40)

**Found by** a reading of the code.

**How it showed.** With a cut from the primary to its shard only, and a standby with a lag of 500 ms, no Violation came within 5 s.

**Cause.** A standby with a lag assumed that commits take seconds, and allowed the primary a fixed 20 s.

**Fix.** It compares the primary's wait for a commit with its own measured one, whatever its lag. The same rule ends
[the creeping delay](leader-with-creeping-delay.md).

**Test.** `TakeoverTest.aStandbyThatIsBehindTakesOverFromAPrimaryThatHearsItsShardButIsNotHeard`, seen to fail. `aShardThatAnswersNobodyCausesNoTakeover`
and the tests of backlogs still hold that shared trouble causes none.

**Cost.** One number in each status between replicas.
