# A backtest depended on later orders, and on where it began

**Found by** an independent tester (a model), and a reading of the code.

| script | how it showed | cause | fix |
|---|---|---|---|
| `verdicts/backtest_ignores_drafts_tags` | a false Clear | A row whose tags equalled the cluster's latest kept its earlier tags | The draft's tags hold from the start, as the manual says |
| `verdicts/backtest_keeps_robot_in_cell` | a false Violation | Facts that end before the period were dropped, and one of them cut a promised stay short | Once a log has told of the period at a place, all its later facts there count |
| `suspects/backtest_of_export_forgets_old_permit` | a false Violation | A place's new version drops permits that its lookback no longer needs, so an export lacks them | Those permits are taken from the place's earlier versions |

**Test.** `BacktestHistoryTest`, with one case for each. `BacktestTest`'s hundred random missions had missed the second.

**Cost.** A permit that exports no longer list cannot be tried away by leaving it out; state it for other agents. A backtest of an export judges the time before a change of tags by the new tags, as it does for any changed rule.

**Options and wrong guesses.** Exporting every old permit would make the next `mission apply` see an edit of each such place. Keeping all facts would hold the whole history in memory.
