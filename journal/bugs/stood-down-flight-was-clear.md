# A stood-down drone flew through a no-fly cell, and all was Clear

**Found by** an independent tester (a model), on real processes. **Fixed.**

**How it showed.** An operator stood a drone down, forgot `resume`, and flew it. Its stored fixes showed it 80 m up in the middle of a no-fly cell. There was no Violation and no page.

**Cause.** A stood-down agent was "in no cell", so that a robot which is packed away would not crowd the place of its last fix. That threw away the fixes too, and not only the silence after them.

**Fix.**

- Its fixes count (`CarriedStays`). Only a next event within `silence` proves a stay, since the robot may be switched off and carried away at any moment.
- Its near stays come with the notice of a late piece, so that they put a given Clear in question.
- Outside its bound it sends the notices of an excursion, as an agent that broke its range does. So another region's cell counts it too.
- An `agl` over the `height` tolerance breaks the limit `stood_down`, with or without a position.
- The test of that found that a late record was checked against a stand-down only if the mission named a type of its own: otherwise the fold decodes no type's name. It is now given the held event itself.

**Why a stay says that it is carried.** A shard cuts every stay at a stand-down, because a squad that has not heard of the order goes on proving stays by markers and across silences.
It cannot tell those from the new ones by their times. So the new ones carry a flag, are never cut, and never join the others.

| option that lost | why |
|---|---|
| Only the instants of the fixes | Two stood-down robots would never share an instant, and no `for` or budget of seconds could break |
| A new stored form, gated until `finalize` | The fixes would count for nothing meanwhile. The flag fits in the field of a key's version, and a node of 0.7.0 drops such a stay as it always did |
| Flagged stays that reach into the time in service | A node of 0.7.0 would join them to the agent's own stays, and take the flag for a later key that voids its markers |

**Cost.** A robot that rides through a no-fly cell with its agent running breaks that rule. A stay is cut for up to one fix at a `resume`.
A Clear that 0.7.0 gave over such a flight is marked if its squad folds that log again, and a proof of it that holds those fixes no longer verifies.
A proof of 0.7.0 holds few of them, such as those of the last window before a `resume`. `verify` then names the agent and the change of meaning.
It does not pass with a note, as a Clear that is only too close does, since the proof's own events show the rule broken.

**Tests.** `StandDownTest` and `BorderSchedulesTest`. The oracle counts such fixes, so the property tests and the simulation's seeds with stand-downs cover them.
