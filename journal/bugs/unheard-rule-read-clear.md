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

## The marker signs the list (0.8.0)

The log cannot doubt an action that the agent has never heard of, but it can say what it does account for. So a marker now signs that (`ReportedActions`), and the fold raises
the doubt of a `blind` for whatever else the row and the rules allow, before it reports the seal (`UnlistedActions`). Nothing waits and nothing is logged. The same list closes two
false Clears that no row had named: a new rule's lookback, and a backtest.

The plan was a list with one "since" for each action. Three parts of it changed while it was built.

| planned | built | why |
|---|---|---|
| The agent keeps the marker before each change of the list, and the sealer does not jump over it | Each list also has the last 16 spans that have ended | After lost disks an agent sends only its newest marker again, and in a long jam it thins its markers out. A sealer that waits for an older one could then wait for good. With the past in it, any one marker gives the same doubt as all of them, and a lookback can see behind a source's restart |
| The list has what the sources report | It also has the actions for which the agent records `blind` | Otherwise each such `blind` has a twin, which is raised only at the seal. A place ignores a `recovered` that comes before the doubt that it lifts, so by reading the twin could outlive a recovery. It would also have had to copy each excuse that the agent grants, such as a prompt first start |
| An `off` is no break | An `off` lists every action until the next event | A parked robot that never reports the action would have put its whole night in doubt in a backtest, and a proof of the night's Clears would have failed |

**Two forms of one marker.** The form cannot be fixed when the window is marked: a robot that has never had a link does not know whether its cluster is finalized, and a restore can
take that back. So the spool stores one list for the log, the signer adds it, and a link of an older version signs the marker again without it. `sameAccount` therefore ignores lists.
An agent gains nothing by giving two, since it could as well lie in one. The windows that are sent before `finalize` keep the old meaning.

**Links outlast `finalize`.** Closing them would bring a whole fleet's handshakes at once, so the node sends `Upgrade` on the open link. An agent of 0.7.0 that was once refused offered the older
version until it restarted. It now offers the newest on each call, and calls again at once if that is refused. That costs a second handshake for each link to an older node.

**Cost.** 5 bytes a marker for a robot whose source names nothing, and about 20 for one with two actions. Each ended span adds about 8.

**Limits.** With over 16 breaks or offs in a jam or a lookback, the older ones count as unreported, which gives Unknown. A marker that a thief has signed keeps its list when a good key seals the log later.

**Tests.** `ListedActionsTest` (backtest, lookback, a source that stops and starts in a jam in both orders of arrival, an off, and markers across `finalize` and a restore), `ChangedMissionTest`, `SessionTest`.
