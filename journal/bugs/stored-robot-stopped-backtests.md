# After a take-over, a stored robot stopped every backtest

**Found** by an independent tester (a model): `takeover/stored_robot_stops_backtest_for_good`.

**Cause.** A log counts as whole only once it is sealed since the take-over, and a stored robot seals nothing.

**Fix.** A backtest takes such a log as it is. The cluster's `limits` records say which of its times were lost, and the backtest treats those [as the cluster does](excused-agents-violation-read-clear.md).

**Test.** `BacktestGapsTest.aStoredAgentLeavesOnlyTheLostTimeUnknown`.

**Cost.** In those windows it also doubts other regions' excused agents. `evidence` still says that such a robot may have had more events, which is true.

**Options.** Calling the log whole is one line, and gives a Clear for the Violation that the region had shown.
