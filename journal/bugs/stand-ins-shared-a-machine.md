# Two of three copies lay on one machine, and `cluster ready` called that safe

**Found** by an independent tester (a model): `takeover/stand_ins_share_a_machine`. One of the partner's nodes was restarting at the take-over, so another got two stand-ins. One crash then stopped the region.

**Cause.** Nothing knew that two stand-ins of one process fail together.

**Fix.** The planner counts the process beside the host and the site (`NodeLoads`), and `resume` starts a rebalancing if any set is doubled. That spreads a region which has more nodes than its partner.
A region of three on two machines has nowhere to go. The take-over says so, and `cluster ready` fails and names the two commands that end it.

**Test.** `DutiesTest`.

**Options.** Refusing such a take-over would leave a region undecided because one node of its partner is down, and `TakeOverTest` demands that it works.
Moving the stand-in when the third host returns would be better, and needs a stand-in that starts after the take-over.
