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

## What it excuses

| case | why no agent can do better |
|---|---|
| a late line that is lost before the agent has synced it | its source had vouched for that time |
| an action before the first word of a client with no numbers and no `concerns`, beside others like it | they vouch for every action |
| lasting doubt after a connection ends before its first line is stored. Also after one with no numbers and no `concerns` ends, beside others or during an `off` | the agent cannot tell that each is back |
| a confirmed action that ends as a blind, after a power cut, a sleep or a step of the clock | its time may be lost |

The robot never changes its clock or sleeps while a line is on its way, and never returns from an `off` with no numbers to an agent that was stopped cleanly.
A vehicle does not reboot before the agent has had one position without delay, and its recordings last at least 3 s.
