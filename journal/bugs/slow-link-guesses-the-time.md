# A slow link stored events at a guessed time

**Found by** [the agent's property test](../whole-agent-test.md).

**How it showed.** With round trips of 3 s, a picture was stored 500 ms from its time. It had doubt beside it, but could prove a Violation.

**Cause.** After four slow round trips the agent took the middle of the quickest, which can be wrong by half of it.

**Fix.** It does so only if the robot's own clock agrees, within half the tolerance. Otherwise the lines wait, as they do beyond 4 s, and the agent says why. A quick round trip, or a clock that is set, then dates them all.

**Test.** `RobotClockTest.aLinkTooSlowToHoldTheStampsStoresNoPictureAtAWrongTime`, seen to fail.

**Cost.** On a link that is always slow, a robot whose clock is wrong delivers nothing until that is set. A clock that is wrong by just the link's asymmetry is believed: see [the limits](../agent-limits.md).

**Tried.** Agreement within the whole tolerance let a clock that was 700 ms wrong pass on a link of 900 ms. Turning every loose event into a `blind` was rejected: no breach would page over a satellite link, and a running mission cannot change its tolerance.
