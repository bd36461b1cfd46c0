# After a change that was dated far back, a live Violation waited for the whole history

**Found by** a reading of the code.

**How it showed.** On three real nodes with 23 million events, a change was dated six windows back. A budget's Violation then took 7.9 s.

**Cause.** A fold from the start read each agent's log from its first event, one agent after another.

**Fix.** It first takes every agent's latest 1,024 events. The same run then took 115 ms. Next it goes back through what a live window needs: the lookbacks of up to
five minutes, and the collects since the change. At 20 events a second, 1,024 do not fill a budget's minute.

**Test.** `TakeoverTest.aFoldFromTheStartTakesEveryAgentsLatestEventsFirst` and the test after it, both seen to fail.

**Cost.** Those events are read twice. A Violation waits for as long as it takes to read the events since its oldest piece. A budget of over five minutes
[goes by the dropped fold's sums](far-change-holds-long-budget.md).
