# Limits and service as of the evidence's time

## A doubt by the latest speed

`Docket` took a doubt's reach from the loosest limits since its start, but the filter in front of it, which passes over
far places, took the latest. Lowering `max_speed` before a backlog arrived gave a Clear where the agent had been blind. The
simulation only ever raised limits. It now lowers speeds, and takes away kinds and emissions.

The fix changes what old log entries decide, and their records have been shown. So an entry's format says how it is
decided (`Decider.decideAs`), and entries of 0.2.0 keep the fault.

## A stay that outlasts its agent

A sealed `off` proves a stay until its end. If the agent was then retired, the shard kept all of it. Seed 9101958 of 0.2.0
was this: a robot that was enrolled again crowded its cell.

| option | why not, or why |
|---|---|
| Cut every stay at the end of service | Events after it still count, so a retired agent that works on could hide in a cell |
| Have the squads report the shorter stay | Stays merge by union, so nothing can take one back |
| **A stay says how far events show it**, and the shard cuts only the rest | Two more bytes for stays that a marker or an `off` prolongs |

A Violation that was proved ahead of its window is taken back too. One that was published before the shard heard of the
order stays. The simulation used to shorten such an `off` "as an operator would", which hid the fault; with the cut removed
it now fails by its eighth seed.

A stay that 0.2.0 reported does not say how far events show it, and 0.3.0 did not cut it. The shard's coverage bounds that: a sealed
event is older than its marker, and the last one is no later than the anchor. The bound is applied at the first entry of 0.4.0, at each
change and after each recall. It cannot be applied as a snapshot is loaded, since members load theirs at different entries.
