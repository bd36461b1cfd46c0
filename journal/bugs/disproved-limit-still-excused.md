# A limit that the log had disproved still excused its agent

Found by an independent tester (a model), with `verdicts/last_seen_in_layer_reads_clear`. A drone with `max_height` 50 was sealed at 100 m, inside a forbidden layer.
When it was jammed or lost its fix, the layer turned Clear. A reading of the code showed the same for `kinds` and for `max_emit` 0.

**Cause.** A stray blocks everywhere only until it is sealed. After that, blocking and doubts asked the roster alone. `area` and `range` escaped because the anchor itself shows that they are broken.

**Fix.** The fold keeps a `Disproof`: the latest event beyond each column. Coverage has the sealed one, each doubt the one of its time, and a log's base carries its events past retention.
A height counts again from a sealed fix within it. Equipment counts again once a row has allowed what was seen, so the operator's next word holds.

**Test.** `DisprovedExcuseTest`, which also holds an honest agent Clear.

**Cost.** An offender blocks more, and nobody else does. Each action is checked once more, and so is each event of an agent with a `max_height`; that was not measured.
The new form waits for `cluster finalize`, and a checkpoint from before that has forgotten earlier breaches.

**Open.**  Emissions that pass `max_emit` only in sum leave it as the bound of `at_risk`.

| option that lost | why |
|---|---|
| A height in the anchor | An anchor may be missing, a resume replaces it, and it says nothing of equipment |
| Keep the agent `strayed` | It would block places that it cannot reach, for good |
| Any change of the column restores it | Raising 50 m to 55 m would excuse a drone at 100 m |
| One undeclared kind stands for all | Adding that kind to the roster would never end the doubt |
