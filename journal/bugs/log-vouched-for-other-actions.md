# An imported log vouched for actions of which MAVLink tells nothing

- **Found by** an independent tester (a model).
- **Showed.** `specs/log_vouches_for_other_actions`: rules on emission and on another kind were Clear.
- **Cause.** A live agent doubts what the roster allows and no source reports. An import has no roster yet, and wrote no such doubt.
- **Fix.** Each log's track begins with one `blind` for all actions but its kind. The trace's reader spells that out by the mission that it is given.
- **Test.** `StartingMissionTest`.
- **Cost.** An imported vehicle keeps budgets in its reach Unknown until its `max_emit` is 0. A live replay or another program that reads the trace as 0.6.0 does sees doubt about emission only.
- **Options.** A blind for `collect` would doubt the camera too. A new word in `concerns` would change a stored form.
