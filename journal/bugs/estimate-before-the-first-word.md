# An autopilot's estimate was a fix until its receiver first spoke

**Found by** [the agent's property test](../whole-agent-test.md), seeds 410999, 506427, 507575 and 522747.

**How it showed.** The agent started while the vehicle had no fix, and logged estimates that were 20 m off. That gave false Violations of a cell and a site. If the fix was back by the receiver's first word,
nothing was in doubt either.

**Cause.** A position was believed while no receiver had spoken. A first word of no fix added a blind, which withdraws no event, and a first word of a fix added nothing.

**Fix.** A live vehicle's first packets wait a second anyway. If a receiver speaks in that time, the positions before its word have no fix. A later first word puts them in doubt, whatever it says.
An imported log keeps those of the second before a first word of a fix, since any log may begin between two words.

**Test.** `UnannouncedStateTest.aPositionFromBeforeTheReceiversFirstWordIsNoFix` and `positionsThatWereBelievedAreDoubtThoughALateFirstWordHasAFix`.

**Cost.** A run's first position has no fix, unless a receiver's word came before it.

**Limit.** A receiver that stays silent for the first second is like none at all, and that vehicle's estimates can prove a Violation until it speaks.
