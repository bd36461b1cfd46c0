# Regions' times were taken as equal when they were not

**Wrong answer.** A false Clear, in two ways. A difference under half the `clock` tolerance was ignored, though agents may use all of that themselves. And a region that drifted during a cut, and was set right as
its link returned, showed no difference at either end.

**Fix.** Any proved difference counts. That would have made guests' emissions count twice at 6 ms, so zones now first use the 750 ms that their rounding to seconds leaves spare. Each letter also says how far its
sender's time has stepped.

**Tried and undone.** `LagMeter` was made to report both of its bounds even when they prove no difference. That ends the false Clear of `norIsOneWhereTheyDifferByLessThanTheLinksDelay`.
But fleets whose clocks agree then lost Clears for good: 4 of 24 seeds of `--regions` from 21007000000 failed, and so did five properties of `BorderPropertyTest`. Most were zones, where a guest's total
counts twice once it may move by a second. A link with unequal delays gives the same letters as a wrong clock, so no measurement can spare them. The first step would be a moved total that counts once.

**Second attempt, which stays.** The owner's leader moves each guest's fact by the lag that the link's delay may hide, and logs that with the import (`MovedFacts`). No format changes. A zone's total is moved only
as far as its rounding reaches, which is 750 ms by default, so none counts twice.

| variant, on `BorderPropertyTest` with delays of up to 600 ms | result |
|---|---|
| Judged as if links had no delay | 1 to 3 seeds of each property lose a Clear or get a mark |
| The judge lets a guest's stamps move by the delay | No Clear is lost needlessly, but three runs with right clocks get a mark |
| The same, and a hidden lag marks no Clear | All pass. Chosen, as a mark pages |

That left two false Clears. A zone had no room for the lag if `clock` was 0 or whole seconds. And a guest's piece that was stamped less than the delay into a window could not reach back to a Clear that had been given.

**Third step, after `cluster finalize`.** A total is copied into each second that the lag can move it to, up to four. A copy counts only in a lookback's first or last second, so the total counts once (`HiddenMoves`).
A piece that may cross a window's start comes with a notice. If the last settled window is then too close and the next is not, the next is Unknown in its place, as with an agent's own clock (`LateCloseCalls.showInNext`).
Only where that window has left memory, or is the place's last, is its Clear marked.

**Cost.** Where rounding has no room, a guest's emissions count for a second longer at each end. Under the default tolerance that takes a delay of over 750 ms. A lag that is proved still counts a total twice.

**Tests.** `BorderSchedulesTest`: `norIsASiteWhereTheirTimesDifferByLittle`, `whichCostsAZoneNoRoom` and `norIsASiteIfAClockWasSetRightBeforeTheCutHealed`.
`norIsAZoneUnderAnyTolerance` and `theNextWindowStandsInForAClearThatAGuestsPieceReachesBackTo` failed without the third step. `BorderPropertyTest.andSoTheyDoOnceTheClusterIsFinalized` shows that no Clear is lost needlessly.
