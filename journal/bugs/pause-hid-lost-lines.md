# Lines that a broker lost read Clear

- **Found by** an independent tester (a model), who piped a message broker into `agent run` and stopped the broker for 8 s.
- **Showed.** A forbidden picture was lost with the fixes around it, and its window was `clear,complete`.
- **Cause.** The agent took it that unnumbered lines cannot get lost while it runs. That holds for the pipe, but not for what feeds the pipe. So a pause put only the position in doubt.
- **Fix.** `Pauses` doubts all that the unnumbered source reports, from the line before a gap of over `silence` until the line after it. The source can lift that with `recovered`.
- **Test.** `PausesTest`.

| choice | taken | why |
|---|---|---|
| Measure the gap by arrival | no | Lines that were only held up carry their own times, and lose nothing |
| Doubt MAVLink's pauses too | no | MAVLink numbers its packets, and its adapter already sends a `blind` for each loss. A vehicle that stops streaming its position while its camera answers would lose a sound Clear. Its lines claim `showsLosses` |
| Doubt a trace's pauses | no | A trace is a finished log that states its own gaps. The swarm says `alive` only once a window |
| Raise the doubt only when the next line comes | no | Beside a numbered source the log would pass the pause meanwhile, and read Clear until then, or for good. So the log waits for the unnumbered source too, for at most `silence` |

**Cost.** One stray unnumbered line among numbered ones is now doubt until an unnumbered `end`, or the agent's next run. Before, it vouched for every action for good.
Lines with no `t` that wait together for over `silence` are doubt about actions too, since a pause may lie among them.

**What remains.** A loss that leaves a gap of at most `silence` shows only in numbers.
