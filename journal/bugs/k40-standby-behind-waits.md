# A standby that was behind waited 20 s for a primary that its shard could not hear

**Found by** a reading of the code.

**How it showed.** It was a known limit: a standby with a lag of 500 ms allowed a stalled primary 20 s.

**Cause.** Under load, commits take seconds, and the standby could not tell a cut from that.

**Fix.** A primary that can reach any member of the shard [reports through it](leader-cut-from-other-trio.md). One whose reports wait,
and that has heard no member for a second, says so in its `Status`. A busy shard still speaks, so the standby then takes over as soon
as its own probe is committed.

**Test.** `TakeoverTest.aStandbyThatIsBehindTakesOverFromAPrimaryThatIsCutOffFromItsShard`.

**Cost.** The format of messages between replicas is now 3.

**Options and wrong guesses.** The 20 s remain for a primary that hears the shard while no member hears it. Between real nodes that
takes a cut of the connections that one side dials, to all three members.
