# A marker needs a positive word

The log counted as complete unless a special case raised doubt. Each rule now has one class.

| rule | class |
|---|---|
| each source vouches only for itself, and what none reports is doubt | `Sources` |
| a vacant seat goes to a new client that reports the same | `Succession` |
| a line is stored, known as a repeat, or covered by doubt | `Feeds`, `ResentLines` |
| a time is an interval | `TimedLines`, `Dating` |
| an `off` excuses only what the agent can tell that it covers | `OffPromise` |

| option | verdict |
|---|---|
| markers wait for each open client | a camera that speaks only when it captures would stop them. An open connection loses nothing, and a vacant seat is doubt |
| a client's first line chooses its seat for good | a visitor took a dead camera's seat, and two healthy clients swapped theirs. Now seats are matched afresh as each client shows more |
| a client keeps the seat once it has reported all that the seat did | a seat that had only said `alive` went to the wrong client, for good. It is settled only when its holder leaves |
| the matching that fills the most seats | it would move a true successor aside to seat a visitor. The likeliest pairs come first |
| log a guessed time under a `blind` | the guess still proves a Violation. The `blind` quotes the event instead |
| tell a sleep from a set clock by the kernel's boot time | not built. It would spare the doubt when a clock is set before the first pong |
| a file that marks a clean stop | not needed: only a clean stop leaves a snapshot with no log after it |

The new tests use the new interfaces, so they were not run on 0.4.0. The testers' scripts are what failed there.
