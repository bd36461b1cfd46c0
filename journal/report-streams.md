# Report streams

**Problem.** Coverage is true only after all the facts before it on its stream. Messages are lost, repeated and late, and
a restarted node has no counter that survives an old disk, so streams cannot be ordered by number.

| option | why not, or why |
|---|---|
| Remember closed streams | The list grows, or forgets one |
| The shard hands out stream numbers | Safe, but a late request displaces the present stream, and every start costs a commit |
| **A stream names the one that it replaces** | Chosen. Opening is a compare-and-set in the log; a late message names a stream that is gone and changes nothing |

**Dropped: giving up on a gap.** A first version told the sender to open a new stream when a gap had lasted 5 s. A sender
keeps every report until it is acknowledged, so a gap lasts only if the shard has lost committed state. A new stream
would then bring coverage without the lost facts, and a timeout would have produced a Clear. The stream now stalls.

**Time.** One entry stamped a day ahead would make a day's windows overdue for good. The leader's clock is therefore held
to the median of the three members' clocks, which also covers a leader that is behind.
