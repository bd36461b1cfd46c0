# Coverage: an entry for each agent, and a frontier for each place

## Problem

A shard must know, for 3,440 places and any number of open windows, whether some unsealed agent could have reached the
place. The starting design had each replica report "sealed through window W, but for these blockers", with a box around
the squad for the time before that report. All the options below were weighed on paper; only the chosen one was built.

## Options

1. **A report for each squad and window, with a box.** A few bytes. But a replica needs a timer to decide when to call
   the stragglers blockers, so a Clear waits for that timer; and until then `missing` can name only whole squads.
2. **An entry for each agent, sent when it changes.** About 25 bytes for each agent, window and replica: 45 KB/s at the
   standard load, which is most of the 2% allowed into the mission tier. No timer, and `missing` is always exact.
3. **A set of blocked places for each squad and window.** Simple, but each report during a ten-hour jam would touch
   3,600 windows.

## Choice

Option 2, with windows taken out of the computation. Reach only grows, so a blocker's effect on a place is one number:
the first window that it blocks. A place keeps one frontier and the one squad that holds it back, and is looked at only
when that squad reports. The squad's box survives as a cache that skips far squads.

The cost is bytes into the mission tier, and every shard hears every agent. That is the first thing to break at a
hundred times the fleet.

## A wrong first idea

We meant to drop a place's state as soon as its windows were settled. That cannot work: a Clear can be contradicted by
an agent that breaks its limits, and the record must name every event of the joint violation. State is kept until all
agents' markers have passed it.
