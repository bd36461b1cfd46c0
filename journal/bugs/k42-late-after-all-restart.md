# After all nodes restart, Violations wait for the fleet's backlog (K42)

**Found by** `jigsaw bench --fault kill:all`, on nodes of two cores. It is open.

**How it showed.** The slowest Violation came 11.6 to 13.7 s after the nodes' start, and later on a busy machine ([the runs](../restart.md)).

**Cause.** Two queues, both of plain work. The agents' handshakes take 10 to 12 s, and until its own is done an agent's pieces have not arrived. Then a small emission, which its agent cannot know
to matter, waits its turn among the backlogs: with 2,000 links that missed 20 s, behind 800,000 events.

**On four cores each,** with signatures checked natively, the slowest was shown 7.8 s after the start on a quiet host. On a busy one it came 4 to 8 s after the nodes began to serve, and 17 s in
two runs that the judge failed. The shard's first leader came 0.7 to 4.6 s after they began to serve.

**Two more causes** were found later, and are fixed. The shard replayed a minute of its log in cold code before it led, which took 14 s. And while it was behind, its stale hints raised 2,000 urgent frames a second
(`HintTest.aShardThatIsBehindKeepsNoAgentHinted`). One run each, with the dark squad's replay falling in the outage:

| code | cores a node | host | Violations that the judge found late | longest wait of a recent frame in its stripe, s |
|---|---|---|---|---|
| before | 2 | busy | 148 | |
| a shorter replay of the log, and [cheaper backlogs](../stripe-waits.md#the-replay) | 2 | busy | 12 | |
| also no stale hints | 2 | quiet | 0; the last wait of over 5 s ended 15.5 s after the start | 6.6 |
| the same | 4 | busy | 0; 20.5 s | 4.6 |
| as a trial, stripes and compiler at lower priority | 2 | busy; fairly quiet | 0; failed | 13.0 in the second |

The judge allows for a restart. A received piece can still wait over 5 s, so this stays open.

**Since then** a backlog of a few windows is live work, and is urgent if it holds a piece and the node keeps up. That and [four more changes](../restart.md#live-first-at-the-door) each removed a queue,
but with 3,000 agents on two cores a node the slowest Violation still came over 6 s after all served again. A longer backlog still waits as described above.

**Test.** `WaitingFramesTest.afterAllNodesRestartUnderFiveSecondsOfLoadAreAheadOfAPieceThatHasArrived` counts the second queue, and is expected to fail. The test after it shows that an urgent piece passes.
`LiveWaitTest.afterAllNodesRestartASmallFleetsViolationsTakeUnderFiveSeconds` shows that nothing else waits where work takes no time. No test counts the handshakes.

**Not built.**

| idea | why not |
|---|---|
| Take frames with emissions first | A quarter of the standard events are emissions, so every backlog has them |
| Take first the backlogs from zones that are near their budget | Which those are is known only from the totals of that same backlog |
| Cheaper handshakes | [Those that were found](../restart.md) are built, and the rest would gain little |
| Serve the shortest frames first | It would pass the test, whose emission has a frame to itself. A real one lies inside its agent's backlog |
| Grant replay credit to only a few links at a time | Less would have been received, and no Violation would come sooner. Urgent pieces, which now pass, would wait for credit too |
