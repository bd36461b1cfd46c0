# Standing agents down

A robot in a van or a store gave no markers, so it blocked every place that it could have reached, or broke its speed when it woke elsewhere.

| question | options | chosen, and why |
|---|---|---|
| What a stand-down is | retire and enrol again; an `off` with no position; a gap in the same service | A gap (`StandDowns`). A new log for each night needs a new key and grows the roster. An `off` is the robot's word, and this is the operator's |
| What passes a gap | the last fix, stays and doubts; nothing | Nothing but a `blind` that lasts. Each stint begins at a base with a radius, so `Fix` gained one and reach needed no new case |
| A stint whose end is not sealed | wait for it in all later windows; set it aside | It is set aside like a lost agent's last windows, but shown as `incomplete`. Else a robot that was switched off a second early blocks its whole next shift |
| Regions | ask the neighbours for both orders; only for a resume | A stand-down only narrows, so it works in a cut. Its price is that of a retirement: a neighbour that has not heard believes the agent's `off` |
| An order for later | a plan; a time in the service | A time. It holds up no other change, but shards cut stays there at once, so it cannot be cancelled |

**A wrong guess:** that a resume at the old base widens nothing. The neighbour had stopped waiting, so it must hear of it first.
