# The agent against a continuous truth

Tests of one fault each left the agent with bugs that take two. `WholeAgentPropertyTest` mixes them, and judges by what the robot really did.

A `Story` is 200 simulated seconds. One robot drives past a site, a zone and a cell, where any one action or its presence breaks a rule. It reports on standard
input, on a socket, through the library or by MAVLink, and awaits no reply. Each seed takes a subset of 14 faults, and one seed in eight takes none. `StoryCheck` gives the
log to the real `Checker`, and compares both with the `RobotTruth`.

| real | stood in for |
|---|---|
| `Agent` with its spool and links, `LineFeed`'s parsing and replies, `MavlinkFeed` and all behind it, `Checker` | clock, disk and radio; the cluster (`FakeSquad`); the threads of `RobotAgent`, `TimedLines` and `LocalSocket`; MAVLink's bytes |

## On release 0.4.0

It fails 194 of the seeds 0 to 399 there, with false Clears and false Violations by every way in, and with actions that are lost, misdated or counted twice. For that run all lines went
to the agent as the library's do, the vehicle was asked nothing, and no kind was added.

## On release 0.5.0

| run | seeds | failed |
|---|---|---|
| while its finds were fixed, on nine builds, from 500000 | 359,000, each run rounded down to a thousand | 33 |
| after them, 1100000 to 1129999 | 30,000 | 0 |

Of the 33, four were faults of [the test itself](checks-changed-with-the-fixes.md). The other 29 pass since the fixes whose pages in `bugs/` name this test.
Seeds 852695 and 941016 passed with a fix for another seed, and were not traced.

The last four builds before the clean run still failed one seed in about 20,000. So that run does not show that no bug is left, and a longer one would probably find more.
Eight threads play about 130 seeds a second.

## What it excuses

| case | why no agent can do better |
|---|---|
| a late line that is lost before the agent has synced it | its source had vouched for that time |
| an action before the first word of a client with no numbers and no `concerns`, beside others like it | they vouch for every action |
| lasting doubt after a connection ends before its first line is stored. Also after one with no numbers and no `concerns` ends, beside others or during an `off` | the agent cannot tell that each is back |
| a confirmed action that ends as a blind, after a power cut, a sleep or a step of the clock | its time may be lost |

The robot never changes its clock or sleeps while a line is on its way, and never returns from an `off` with no numbers to an agent that was stopped cleanly.
With no numbers, it does not lose its own report of that return either.
A vehicle does not reboot before the agent has had one position without delay, and its recordings last at least 3 s.
