# A robot that was parked at a neighbour's cell stopped all orders

**Found by** an independent tester (a model): `parked_robot_refuses_orders`.

**How it showed.** Orders were refused for an hour: windows until the end of the `off` were "decided".

**Cause.** No order may reach behind a fact that has crossed a border. A sure stay crosses a window at a time, but a near one crosses whole, and under a permit the owner counted all of it.

**Fix.** A near fact binds only up to the present, on both sides (`Fact.bindsThroughMs`). It can prevent a Clear and proves nothing, so nothing that rests on it can be taken back.

**Test.** `RegionsAsOneTest.aRobotThatIsParkedAtANeighboursCellHoldsUpNoOrder`, which failed first.

**Wrong guess.** The finder blamed the exporter, which had a similar cap already. The test failed at the owner, and only with a permit on the cell.
