# Pieces that come after their window's state is dropped

This was the design of 0.2.0. [The archive](archive.md) has replaced it, with the third option below.

A shard drops a window's state once every agent's markers are three windows past it. A piece behind its agent's own
marker, or after its retirement, can come later than that. It raised `limits`, but the Clear that it broke stood unmarked.

| option | why not |
|---|---|
| Keep state for longer | It only moves the limit |
| Mark every Clear that the piece could bear on | It marks true Clears, and cannot name the joint violation's events |
| Write dropped state to the ledger | Every mission would pay disk, for ever, for what almost never happens |
| Have every squad report all its past again | One broken clock would make the cluster fold hours of evidence |

None of these was built or measured. The choice is to read back one place's past on demand.

- The replica that folds such an event tells the shards where it was. They cannot tell from facts alone, because a replica
  that folds anew also reports old ones.
- The shard asks eight squads at a time for 30 s of that place's facts (`Retrial`, `Retelling`), and judges them as usual.
  Facts are true whenever they come, so judging a dropped window on part of them can miss a breach but not invent one.
- Sites would need twelve hours of all evidence for a six-hour lookback. The first and last sighting in each lookback's
  length cover what all of them do, so a site remembers those for eight lookbacks and asks nobody.
- To mark a Clear the shard must know that it was one, and reading the ledger while applying an entry would let one
  damaged disk stop a member. So each place keeps its last 64 runs of unbroken windows, and 16 spans of lost evidence.

`BackdatingTest` and `LatePieceTest` hold the result for each rule type. How long a retrial takes at the standard load has not been measured.
