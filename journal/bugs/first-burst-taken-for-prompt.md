# A stalled link's first burst was dated by its arrival

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** With seed 201767 the agent started while the MAVLink link stalled, and the link was then cut. Pictures were stored 3.6 s late, and gave a false Violation.

**Cause.** The vehicle's clock was believed a second after its first packet, though nothing had come since.

**Fix.** It is believed once the vehicle has been heard a second later.

**Test.** That seed.

**Cost.** A vehicle that is heard for under a second has nothing recorded until it is heard again.
