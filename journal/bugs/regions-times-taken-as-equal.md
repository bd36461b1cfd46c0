# Regions' times were taken as equal when they were not

**Wrong answer.** A false Clear, in two ways. A difference under half the `clock` tolerance was ignored, though agents may use all of that themselves. And a region that drifted during a cut, and was set right as
its link returned, showed no difference at either end.

**Fix.** Any proved difference counts. That would have made guests' emissions count twice at 6 ms, so zones now first use the 750 ms that their rounding to seconds leaves spare. Each letter also says how far its
sender's time has stepped.

**Not done.** Always allowing for the link's delay would cover what cannot be measured, at the price of more close calls between clocks that agree.

**Tests.** `BorderSchedulesTest`: `norIsASiteWhereTheirTimesDifferByLittle`, `whichCostsAZoneNoRoom` and `norIsASiteIfAClockWasSetRightBeforeTheCutHealed`.
