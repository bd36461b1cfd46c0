# After a change that was dated far back, a live Violation waited for the whole history

**Found by** a reading of the code.

**How it showed.** On three real nodes with 23 million events, a change was dated six windows back. A budget's Violation then took 7.9 s.

**Cause.** A fold from the start read each agent's log from its first event, one agent after another.

**Fix.** It first takes every agent's latest 1,024 events. The same run then took 115 ms.

**Test.** `TakeoverTest.aFoldFromTheStartTakesEveryAgentsLatestEventsFirst`, seen to fail.

**Cost.** Those events are read twice. A Violation that needs an older piece of that squad still waits for the fold to reach it.
