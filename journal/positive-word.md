# A marker needs a positive word

The log counted as complete unless a special case raised doubt. Each rule now has one class.

| rule | class |
|---|---|
| each source vouches only for itself, and what none reports is doubt | `Sources` |
| a line is stored, known as a repeat, or covered by doubt | `Feeds`, `ResentLines` |
| a time is an interval | `TimedLines`, `Dating` |
| an `off` excuses only what the agent can tell that it covers | `OffPromise` |

| option | verdict |
|---|---|
| markers wait for each open client | a camera that speaks only when it captures would stop them. An open connection loses nothing, and a vacant seat is doubt |
| log a guessed time under a `blind` | the guess still proves a Violation. The `blind` quotes the event instead |
| tell a sleep from a set clock by the kernel's boot time | not built. It would spare the doubt when a clock is set before the first pong |
| a file that marks a clean stop | not needed: only a clean stop leaves a snapshot with no log after it |

The new tests use the new interfaces, so they were not run on 0.4.0. The testers' scripts are what failed there.
