# A rule on an action that no source reports was Clear until the agent heard of it

**Found by** an independent tester (a model).

**How it showed.** `clients/unreported_action_is_clear` and `suspects/tag_added_in_jam_leaves_no_doubt`.

**Cause.** `AllowedActions` had two lists of what a robot may do. The one that catches up after a jam lacked the types that rules name.

**Fix.** One list gives each action and the time from which it counts. The agent also catches up before it believes a source's wider `concerns`, which had vouched for the jam.

**Test.** `ChangedMissionTest`. A robot that reports the action gets no doubt.

**The jam's markers came before that doubt,** so its windows were plainly Clear until it was sealed. After a time with no link that answers, a robot's agent now holds its markers until a pong, and until it has any change that the node has announced (`HeldMarkers`).
If that change needs doubt, they also wait for the marker that seals it, which goes first. The test is `noWindowOfAJamIsSealedBeforeTheDoubtOfItsNewRuleIsStored`, which was an expected failure.

**Cost.** One round trip after each outage, and one more after a change. Events do not wait. A robot that makes no marker within two windows and 5 s, as in an `off`, sends the old ones: holding them would leave every rule Unknown until its return.

**Options.** A cure for that too would need the log to say what its sources report, which is a new form for every node. A rule with no place in a robot's briefing has no start there, and is doubted only from when it is heard.
