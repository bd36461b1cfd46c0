# Some verdicts have no proof (K121)

**Found by** a reading of the code.

| verdict | why agents' signatures cannot prove it |
|---|---|
| A Violation that counts a parked agent | [Two histories look alike](../signed-clears.md#a-parked-agent-that-never-returns) until it signs again. Such a window is [now Unknown](parked-robot-left-just-in-time.md) until then |
| One whose events have expired | They are gone |
| A summed zone's | No region's mission holds all its agents. A proof over all regions' missions and logs would be a new kind of file |

**Fix.** None to the proof. The fix that was proposed, that two nodes sign the claim, is what `report --signed` does. `prove` now names it in each of these refusals.
Calling such a file a proof would let two nodes convict a fleet under the word that auditors take for agents' signatures.

**Test.** `BackDatedWeekTest` has the refusal for expired evidence. The summed zone's proof is possible and was not tried, so it is an open bug, and its script is `sources/summed_zone_has_no_proof`.
