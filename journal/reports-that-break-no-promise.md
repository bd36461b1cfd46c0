# Known reports that break no promise

Each was checked against the code or the manual, and left as it is.

| report | finding |
|---|---|
| K25: a hung node's console kept "0 Node faults" | The count now needs a live feed, so it goes after 3 s. `ConsoleAttentionTest.thePageSaysWhyItCannotBeBelieved` holds this for the list |
| K25: that page does not name the node, and `/v1/attention` is up to 10 s old | The address names it, and the page reads Unavailable. The API's reference gives that age. No verdict uses those fields |
| K27: `prove` says "not yet" for an expired Clear of a lost agent | Not reproduced for a cell, with seven placings of the base and the loss: `ProverTest.anExpiredClearOfAnAgentThatIsLostSinceIsCalledExpired`. Other rules and real processes were not tried. Either message is a right refusal |
| K38: `two_accounts` has no proof | The manual excepts it. `prove` refuses it, and the verdict stands |
| K56: memory grows with the mission's places, agents and open Violations | The bound of 2 GiB is for the standard load, and a larger roster gets a larger heap. Growth with age is still not measured, so this shows only that no breach is known |
| K58: a start checks only the ledger's last 16 MiB | A start is promised not to read it all. Older damage refuses the query, which another member answers, and is repaired |
| K63: an incident names 50 agents, and old closed ones are dropped | Both caps are in the reference. The verdicts name every agent and never expire |
| K63: a dead node's alert was not seen to resolve at the standard load | `AlertSenderTest.eachOutageOfANodeIsOneAlertWhoeverSendsIt` sees it resolve. It was not rerun at that load |
| K64: numbers on the map can overlap | The page beside the map lists the same agents |
| An earlier fingerprint cannot be had | The manual tells an auditor to take one after each change, and a proof can be made again under the present one. A Clear that has since expired cannot, and then only a fingerprint that was kept pins its proof |
