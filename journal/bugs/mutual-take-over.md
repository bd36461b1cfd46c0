# Two regions took each other over, and stayed split

**Found** by an independent tester (a model): `takeover/mutual_take_over_never_heals`.

**Cause.** A node asked only nodes that its atlas had in service. On each side those were its own stand-ins, so no message ever crossed the healed link.

**Fix.** A stand-in asks the node that it replaces for the other regions' epochs, and its region learns the answer. The old epoch beside it then hears that in the usual way.
The question is one that 0.6.0 answers already.

**Test.** `HandoverTest.twoRegionsThatHaveTakenEachOtherOverBothHandOver`.

**Options.** Having the new epoch tell the old nodes is shorter. But they would have to believe a certificate of the region that they took over, and only that region's new epoch knows whether it is stolen.
