# Checks that changed with the faster path, the gateway and the new rules

Each was read by somebody who had not written it, except where the last column says otherwise. Changes of a constructor or a name alone are left out.

| check | change, and why | second reading |
|---|---|---|
| `ReportingTest`, a late piece and urgent reports | Its three phases were moved when the period became 100 ms, after one had failed | **That had avoided a real window:** in 2 of 20 phases the piece waits for a batch. It now tries all 20, and bounds both how many wait and how long |
| `SendingTest`, `EaseTest` | A jam of 35 s for 5, since a short backlog is now live. A link of 80 ms for 40, since shorter ones are now eased | As strict |
| `ReplicationTest`, the third copy | It waits two rounds, which is 200 ms for 100 | Looser in time, in step with the round |
| `RepairTest`, `OldEvidenceTest` | More events, and a second restart, since the journal's notes would spare them the work that they test | As strict |
| `StoreFuzzTest.journalFrames` | It fuzzes the new reader, with the agent forced to 0 | A little looser. Only a node writes those frames |
| `MixedReleasesTest`, `ShardFuzzTest` | They follow the state to its own thread. Old classes are loaded before allocation is measured, under the same cap | As strict |
| Two tests of separation | **They were loosened to pass** (`9111dea4`) | **The product was at fault in both.** It was mended, and they are strict again |
| The oracle's `Loss` | A blind is weighed as a lost fix for rules of presence, as the contract now says | Right |
| The oracle's sequences | A `collect` counts for the place that it names, within range. Seconds must rise under `tolerance: none` | Right as far as it goes. A `collect` that names no site is still counted more narrowly than for a collection, in the oracle and the product alike |
| The simulation's `DoubtReasons.isLost` | The made-up blind that ends a wiped robot's trace demands no doubt if the robot had said `off` | No looser than before blinds were weighed. It does not demand doubt once that `off` has run out, though it could |
| The simulation's `ChangedTruth` | That made-up blind begins only after the time that the robot's stored markers have sealed | Right |
| `FailoverTest`, nodes that are far behind | One urgent event goes first, since a lone one now leaves at once. A new test checks that | As strict |
| `PeopleTest` | It took every route with a body for an order. The gateway's report is none, so it now checks that no token opens that route | **None** |
| `RepeatedOrdersTest` | It must give every kind of order, so it now gives `gateway reenrol` too. That showed that the command printed no line to repeat after a restore, which is mended | **None** |
| `ShiftTest`, the example alerts' metrics | It leaves out a gateway's metric, since its cluster has no gateway. `tests/gateway/cases.py` scrapes that one | **None** |
| `bench` | A drained node may stop. `many-agents` is now 15,000 agents, and was 18,000 | **None** |
| The black box's restore case | `evidence` must exit 4 and give the same events. It had expected 0, which 0.7.0 does not give either | Right |
| `ArchitectureTest` | `gateway` is listed, and the generator may use `summary` | By design |
| `scripts/structure/ceilings.txt` | New imports are listed. **Ceilings rose:** the files in two packages, the lines of three classes, and six regional questions | A debt, for the stages' owners |

## With warnings, shortfalls and the work on recovery

An independent tester (a model) read each of these, but for the last four.

| check | change | second reading |
|---|---|---|
| `BacklogTest` | Fixed bounds of 700 and 1,400, in place of a ratio that had allowed 738 and 1,718 | Accepted |
| `StallTest` | Its set-up idles for 35 s and not 5, since a short backlog is no longer replay | Right; a case for the short backlog was added |
| `TakeoverTest`, one new case | It awaits the take-over for 4 s and not 2, since a slow sync now gets 2 s of grace | Accepted |
| Those that wrote format 2 | See [their page](oldest-written-format.md#checks-that-changed) | Accepted |
| The judge, `RegionsCheck` and `ReportOrder` | Branches for shortfalls | Sound. `ChangedMissionCheck.isMadeUp` is too loose for a marked shortfall, and is not mended |
| The oracle and `SequenceTest` | A `collect` step counts wherever a collection would | Not read |
| `BorderPropertyTest` | One case takes 150 seeds and not 50, since none of those had a contradicted Clear any more | Not read |
| `ConsoleTest`, the roll call | It waits for its one row before it reads that row. It had read the page before a click took effect, and failed once | Not read |
| The simulation's `RandomChange` | It removes no place of a sequence that has a `collect` step, as it has never removed a collection's. Seed 24000000001 with `--changes 1` had failed. Its oracle knows only the present places, so it counted a collect that had named a removed place for a neighbour too; without that one collect it agreed with the product. Removing such a place is now simulated for neither type | Not read |
