# Verdicts that depended on the order of arrival

## The problem

`TruthPropertyTest` jams one agent for 120 windows and compares the final verdicts with those of `check`. Six of the first
300 seeds differed. Every one of those verdicts was sound, but an operator who checks a trace again should get the same.
We first read the failures backwards, as Unknowns that only the jammed run had. It was mostly the jammed run that had the Clear.

| cause | seeds | fix |
|---|---|---|
| A later fix may lie ahead of top speed by `position_error`, so a doubt that spreads from it reaches places that the jammed agent's older anchor had excused | 73, 75, 82 | A doubt carries the earlier windows' anchors that still narrow it |
| A site's too-close stretch lost its last `clock`, unless a repeat sighting lay there. Repeats are thinned out, by how they were batched | 5034 | The whole stretch counts. Entries of 0.3.0 are replayed as before |
| A near stay that began in a window's last millisecond was rounded into it only if the marker had come late | 3192 | Round first |
| A marker measured silence from a fix that came after it in the log, if that fix was stamped earlier | 5264 of `EnginePropertyTest` | A seal looks only at its own events |

## Options for the first

| option | result |
|---|---|
| Widen an unsealed agent's reach by a second `position_error` | Not built: reach may be rounded outwards by only 2% plus 10 m, and every jam would block more places |
| Narrow a doubt by every earlier fix, which `SpeedCheck` already keeps | Not built: it is narrower than the reach that the contract names, and the oracle calls that an early Clear |
| Narrow it by the anchors at windows' ends | Built. One distance for each agent and window, and as a rule one more fix in a checkpoint |

For the second we tried on paper to keep the trim and name only a stretch's start. A late, earlier sighting then takes a
window back, but too-close windows are noted as state leaves memory and cannot be taken back.

## A failure that was the test's

Seed 3192 of the truth test called a Clear false: an agent left its `off` 60 ms before the window's end, by a clock that
stamped its return a second later. The contract lets that show in the next window, and the test now does too.

## Left open

Near facts are made out of order, so they are not narrowed by earlier anchors. They can pass an older reach only if the fix
is ahead by most of `position_error`. An agent that breaks its limits can still get a contradicted Clear in one order and a
Violation in another, as the contract says.
