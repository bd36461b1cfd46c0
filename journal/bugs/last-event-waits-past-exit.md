# At the end of input, an event waited for a feed until the agent exited

**Found by** an independent tester (a model).

**How it showed.** A program with two numbered feeds emitted over the budget and exited with no `end`. The agent exited 4 on a healthy cluster with the emission undelivered, and so did two more runs.

**Cause.** The emission waited 30 s for the other feed, and the command waits 30 s for acknowledgement. Each run began both waits afresh.

**Fix.** `agent run` tells the agent that its input has ended. Once all lines are dated, a feed that holds up an event is blind at once.

**Test.** `LongBacklogTest.atTheEndOfInputNoEventWaitsForAFeed`, seen to fail with the call doing nothing.

**Cost.** That doubt now always comes, where before it depended on a race. A program avoids it by saying `end` for each feed, or by using the socket.
