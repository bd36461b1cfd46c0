# One node's lost uplink stopped a border

**Found by.** An independent tester (a model).

**How it showed.** `borders/one_nodes_lost_uplink_stops_border`: six of nine links worked, and a joint Violation had not come after 60 s.

**Cause.** Any node could receive a letter, but only the leader sent any. The control leader's calls were the same.

**Fix.** Where a link is down, the sender hands the letter or the call's step to two other nodes of its region (`Detours`). They send it in their own name, so the other region needs no change.

**Test.** `LostUplinkTest`. The simulated network can now tell a sender of a cut, as heartbeats do on a real one.

**Cost.** Meanwhile letters may cross twice, and a service may be asked twice, which both allow. It is a new message, so it waits for `cluster finalize`. That node's own mirror is not carried.

**Options and wrong guesses.** Handing over the lead needs a word on who reaches which region, fails if no member reaches all, and leaves that node's queries and orders cut off. Detours for all calls were wrong: a hand-over goes by which node calls. A call keeps each way apart, or it could mix pieces of two answers.
