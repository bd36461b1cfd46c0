# A rule on an action that no source reports was Clear until the agent heard of it

**Found by** an independent tester (a model).

**How it showed.** `clients/unreported_action_is_clear` and `suspects/tag_added_in_jam_leaves_no_doubt`.

**Cause.** `AllowedActions` had two lists of what a robot may do. The one that catches up after a jam lacked the types that rules name.

**Fix.** One list gives each action and the time from which it counts. The agent also catches up before it believes a source's wider `concerns`, which had vouched for the jam.

**Test.** `ChangedMissionTest`. A robot that reports the action gets no doubt.

**Cost.** The doubt is a late record, so the jam's windows can be plainly Clear until it is sealed, and are then marked.

**Options.** Unknown from the first would need the log to say what its sources report, which is a new form for every node. The agent could instead hold its markers until that doubt is stored. But a node tells of a change only after its Welcome, so every link of every robot would have to hold them, and markers also prove crowds. A rule with no place in a robot's briefing has no start there, and is doubted only from when it is heard.

**Holding the markers was tried** in 7247d907, and undone. On real processes the jam then read Unknown throughout, but not for a robot that fell silent.
Markers also waited over 20 s on a busy link, where nothing asked for a pong (seeds 21000000001 and 21000000003 of `SimulationTest.andWithEveryFormOfRule`).
With a ping for that, the test failed at seed 21000000002 instead: `ALERTS_FOLLOW_VERDICTS`, a route never hears of a breach's end. That was [a fault of the check](route-check-took-a-marked-clear-for-an-end.md).

**Letting the cluster decide was tried**, and not kept. While it had no link, the agent logged `blind` for `action:*`, less the types that its sources report, and `Concerns` read that as any type. The cluster knows when the rule began, so no marker has to wait.
The expected failure in `ChangedMissionTest` then passed, as did 100 stories with an added rule. Of the agent's 463 tests three others failed, which expect no such `blind`.

| why it was not kept | |
|---|---|
| Cost | Each robot that names its concerns logged 20 blinds in a jam of 60 s, whether or not any rule was ever added |
| Gaps, by reading | A link returns up to 3 s before the agent asks for the change. 0.6.0's nodes and verifiers would read the word as nothing, and its agents never write it |
| Not run | Proofs, retention and `status` with those blinds, and any real process |

A log that states once what its sources report would do the same with no blinds. It needs new state in every fold and checkpoint, and was not built.
