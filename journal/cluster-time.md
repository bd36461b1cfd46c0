# The cluster's time

## The problem

0.2.0 had two clocks. Intake judged "dated in the future" by the node's own, so a follower 8 s behind held its agents'
Violations for 9.2 s. A shard's leader used its own clock within 250 ms of the members' median, so a leader 3 s ahead gave
Clears up to 142 ms before their window ended. Agents are now to hold their stamps to the cluster's time, which makes a
third user.

## Options

| option | outcome |
|---|---|
| Put each peer's clock in the stripes' heartbeats, for intake only (the experiment that took 9 s to 69 ms) | Not taken. It leaves two mechanisms, and orders, retention and `status` on the node's own clock |
| One-way readings, and always the median | Not built. Delay makes every other clock seem early, so three right clocks 40 ms apart would give a time 20 ms late, and every Violation at a window's start would wait for it |
| Round-trip bounds; keep the own clock while it could be the median | Chosen. With right clocks nothing changes at all |

The clock sits under `Loop.wallMs()`, so no caller can pick the wrong one. When the own clock is out, the node takes the
*earliest* time that the median could be, which is what rules out an early Clear.

## What took thought

- A dead node's reading is kept. With two living clocks that differ, it is the only tie-breaker. Its drift cannot matter,
  because the median lies between the two living ones.
- A node that has just started, and has heard one clock that differs from its own, knows nothing. Taking the earlier of the
  two is safe for a shard, but an agent would set its stamps by it. So such a node turns agents away until it hears a third.
- An answer that was slow (a paused process) must not widen the bounds. Readings intersect, unless they are disjoint,
  which means that the clock has stepped.

`WrongClockTest` has each node an hour behind and 3 s ahead.
