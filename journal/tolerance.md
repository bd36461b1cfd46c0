# Tolerance: a Clear that is true of real robots

## The problem

Release 0.2.0 judged the log as if it were the world. Three small inputs showed the cost: a drone at 20 m/s with a fix a
second crossed a forbidden cell 10 m wide and got Clear; a clock 1.5 s fast hid a crowd; and a robot 4 m outside a full
cell, with 2 m of noise, flickered between Violation and Clear. `ToleranceTest` holds all three.

## What was chosen

Squads report *near* facts beside the proved ones, in the same three forms. The shard keeps them in a second state of the
same class, so merging, paging and saving needed no new code. Only the test of the two together is new for each rule type.

| question | options | chosen, and why |
|---|---|---|
| Where to decide | a doubt from the squad for every pass near an edge; or facts that the shard adds up | Facts. A doubt ignores spare room, so every visit to any cell would be Unknown |
| The time after a window's last fix | wait for the next fix; let a crossing show in the next window; use the last fix alone | The last fix alone. No Clear waits and the crossing shows in its own window. The price is 30 m in place of 20 m, at 20 m/s and a fix a second |
| Between two fixes | intersect an ellipse with the cell; or bound the distance from each fix apart | Each fix apart: one distance for each event and cell. It is a little wider, as the two fixes may be nearest to different points |
| Following the path | in log order; or from each event's neighbours | Neighbours. A quiet replica drops facts that the speaker vouches for by *which events* it has folded, and facts made in log order can lag behind that |
| Names for a budget | an inquiry; a name in every total; a few names apart | A few names apart. An inquiry would hold up later Clears, and a name would about double the commonest fact |
| Clock error for a budget | totals by quarter second; or whole seconds at each end | Whole seconds. It adds 3% to a lookback of 60 s, but doubles one of 2 s. Large emissions have [since become exact](shift-shares.md) |

Only the chosen options were built. The others were weighed on paper.

## Figures

`check` on 40 s of `standard`, seed 1 (5.3 million lines), once each on a busy machine:

| | `tolerance: none` | default |
|---|---|---|
| CPU, user | 49.7 s | 51.9 s |
| cells: Violation, too close, Clear | 58, 0, 4,742 | 58, 36, 4,706 |
| zones and sites: too close | 0 | 0 of 8,960 |

## What failed

- The first formula let an interval run from `clock` before one fix to `clock` after the next, into a window that could be
  settled already. The bound holds for any fix at any instant, so each stretch can stay between its own two stamps.
- Physics alone misses a log that jumps further than any history could, which `position_error` allows. A fix within `fix`
  of a cell now counts for `clock` either way, whatever its neighbours say.
- The test ran only as a window settled. Once old state was paged out, it also had to run as a window leaves memory, and
  after each recall. `TruthPropertyTest` jams an agent for 120 windows for that.
- A lost agent's doubt was lengthened by `clock` in one place, and a short cut elsewhere still ended it at the old time.
  Seed 1000000010 of the changing missions got a false Clear from that.
- A silence was measured up to the `until` of a sealed `off`, although the agent had broken it and was giving fixes. Seed
  2532 of `EnginePropertyTest` found it, one in 3,000.
- An agent that came back from `off` at another fix was taken to have left earlier, even in windows that its markers had
  sealed. Such a window was Clear if decided at once, and too close if a jam held it up. The leg now begins in the window of
  its later fix, as every other does. Seeds 10 and 23 of `TruthPropertyTest`'s long jam found it.
- The scenarios of `jigsaw init` had three drones starting inside a cell for two. Nothing had noticed, because the log put
  them nowhere before their first events.

## Left open

- A Violation is still what the log shows, so a fast clock can make a false one. `explain` says how narrow it is.
- An action stamped just before `starts` may have happened after it, and counts for nothing.
- `at_risk` of an Unknown that awaits evidence asks only whether the log could come to break the rule.
