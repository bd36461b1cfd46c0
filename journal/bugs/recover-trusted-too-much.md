# More ways in which the clients' recovery cleared or dropped too much

**Found by** an independent tester (a model), on real processes. Each is in the Python and the C client, and has its test in `robot-clients/tests/wire.py`. Only the last was in 0.6.0.

| how it showed | cause | fix |
|---|---|---|
| A false Clear: `recover` lifted an earlier crash, of which it got no log | A start after a clean run looked clean, while the client still wanted the log since the crash | `crashed_after_ms` stays set until a recovery. The log is that since the last start without it |
| A false Clear: a source lost its folder before its first event, and crashed | A new file promised to show crashes | It greets with `"shows_crashes":false`, and the agent doubts the absence of a source that it knows (`LostNumbersTest`). At first only memory held that, so one unheard clean run hid the crash again, as a second tester (a model) showed. The file now does. That made doubt of a first run which closed before it read the answer, as that tester showed too, so `close` now waits up to 0.5 s for it |
| `recover` dropped its log, after one start under a fast clock or after a long `blind` | The log's start could only rise | A clean start sets it. Only a kept action's time lasts, and actions behind that are counted |
| A false Clear: a logged `blind` was passed over | Any that ended before a kept one was taken as kept | The file has the sum of the kept ends. If the log's differs, all are recorded |
| One client refused a log that the other had kept | The hash was of each one's spelling of a fraction | It leaves out final zeros. `recoveries.py` found this too |
| A false Clear: `recovered` from `crashed_after_ms` lifted the new run's own `blind` | Only a later start was moved past it | That start is too |

**Cost.** A program that never recovers sees `crashed_after_ms` at every start. A `blind` may be recorded twice.

**Not fixed in 0.7.0.** None was tried in code. Since 0.8.0 [the source now says what it does and who it is](../sources-show-intent-and-identity.md), which leaves only the first row, the third and the last.

| case | why |
|---|---|
| A run dies within a fix of its clean start, or before the agent hears it. The doubt begins before that start, and stays | To vouch from the earlier run's last word could lift that run's refused or lost lines, which no log covers |
| Over 256 actions are recorded before `recover`. It is refused, and adds doubt | The file keeps no more hashes. Nothing is cleared, and the refusal names the way on |
| The crashed run's client was 0.6.0's. An action no later than its last kept one is left out | Its file does not say which actions it kept |
| A function given to `act` overruns, and the program is killed before it returns | A fix [held only in Java](overrun-lost-in-kill.md) |
| A new source closes before its stalled agent answers, and its next start is doubt | The agent sees two greetings with `false`, just as after a lost file. Telling them apart needs an identity of the file in the greeting: `sources/slow_first_answer_leaves_doubt` |
| A source that the agent has never heard crashes, and loses its folder | Nothing is left that a first start would lack |
| The same with its folder. `recover` lifts nothing | The agent has not seen that run's clock, which is the tester's reading of the code. It errs towards Unknown |

The tester's scenarios were played again on real processes. That for the earlier crash was changed to ask `crashed_after_ms` which log to give. That for the lost folder still showed twice on busy cores, and passed with a longer lead. In one of those runs the log shows that the agent began only after the crash.
