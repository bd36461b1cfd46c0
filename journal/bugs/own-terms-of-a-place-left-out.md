# A place's own limit or margin got only a note

**Found by** an independent tester (a model). With the property `limit`, `max_agents`, `for` or a polygon's `buffer_m`, a trespass was Clear. So was one by a robot whose roster said `is_drone: yes` or `drones`, under `agents: [drone]`.

**Cause.** Left-out properties were held only against the keys that a feature may have, and a roster's left-out words only letter for letter.

**Fix.** A property that is one of the rule's own keys, or that reads as a limit or a margin, is a question. A ticked column counts as its heading's word, and a plural as its singular.

**Test.** `OneChangeOfMissionTest.whatWouldTakeAnAgentOutOfARuleIsRefused`.

**What stays.** A polygon's `radius` gets a note, since map editors keep it beside the circle that they have drawn.
