# Regions' times were taken as equal when they were not

**Wrong answer.** A false Clear, in two ways. A difference under half the `clock` tolerance was ignored, though agents may use all of that themselves. And a region that drifted during a cut, and was set right as
its link returned, showed no difference at either end.

**Fix.** Any proved difference counts. That would have made guests' emissions count twice at 6 ms, so zones now first use the 750 ms that their rounding to seconds leaves spare. Each letter also says how far its
sender's time has stepped.

**Tried and undone.** `LagMeter` was made to report both of its bounds even when they prove no difference. That ends the false Clear of `norIsOneWhereTheyDifferByLessThanTheLinksDelay`.
But fleets whose clocks agree then lost Clears for good: 4 of 24 seeds of `--regions` from 21007000000 failed, and so did five properties of `BorderPropertyTest`. Most were zones, where a guest's total
counts twice once it may move by a second. A link with unequal delays gives the same letters as a wrong clock, so no measurement can spare them. The first step would be a moved total that counts once.

**Tests.** `BorderSchedulesTest`: `norIsASiteWhereTheirTimesDifferByLittle`, `whichCostsAZoneNoRoom` and `norIsASiteIfAClockWasSetRightBeforeTheCutHealed`.
