# Two caps changed a meaning

**Found by** an independent tester (a model).

| script | cause | fix |
|---|---|---|
| `verdicts/long_lookback_forgets_the_hours`: a false Violation | Beyond 1,024 periods, all time counted as within a rule's hours. That was meant for doubt, and stays used it too | Proofs ask `countedTimes`, which has no cap, and doubt asks `possibleTimes`. Days are remembered, since each window asks about the whole lookback |
| `verdicts/many_rules_turn_no_fix_into_loss`: Unknown for a lookback | An agent's 100 doubts a second were shared by all rules, and each lost fix is one for each rule | The bound is for each rule. So is that of 64 doubts that await their next fix |

**Test.** `EdgesOfDoubtTest`.

**Cost.** An agent can send more doubts in a mission of many rules.

**Options.** No cap at all would list every period up to the last possible time for an open-ended doubt.
