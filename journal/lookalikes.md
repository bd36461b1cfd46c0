# Events that only look like actions

Traces, feeds and the agent library refuse `Emit`, or a `kind` with no type. A client written from the protocol's page could still send
one, and it counted as a position. With three real nodes, a sighting with no type left its site Clear.

| option | why not, or why |
|---|---|
| Refuse the frame at the node | The event has its number, and the marker's digest covers it. The agent could never seal again |
| Count it as the action | A guess could give a Violation, which cannot be taken back |
| **Store it, and raise doubt in the fold** | It blocks only the rules and places that it could change, for their lookback. `check` and proofs share the fold |

One definition, `Lookalike`, serves the refusals, the fold and the oracle. So the oracle checks where and how long the doubt blocks, and a
table of examples checks what raises it. The two agreed on 1,500 random missions.

- A type that looks like `blind` counts as a blind. One that looks like `off` stays a position, since an off only promises.
- A `kind` needs no look at the mission: it is a doubt about that kind, which concerns no rule that lacks it. Like a blind, it also
  concerns only kinds that the agent carries.
- A value or a site on a position, which only the wire can carry, is a lookalike too.
- Positions, emits and collects pass on their first byte. A fifth of the standard load is of another type, so those are matched as bytes
  against recent harmless names. JSON is parsed only if it has an action's field name or an escape. This cost was not measured.
