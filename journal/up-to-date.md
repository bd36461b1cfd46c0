# One meaning of "up to date"

Readiness, backups, moves and revocations all rely on a node's holding everything that was acknowledged. In 0.4.0 each took
something else for that: the flag `reconciled`, a committed order, a time of silence.

`reconciled` means that a replica has forgotten nothing that it once confirmed. Quorum arguments need just that, and it stays. It
does not mean that the replica has what the other two confirmed between them.

| option | result |
|---|---|
| Clear `reconciled` on a cut, a full disk, or a stream that leaves the replica behind | Not built. To set it again takes both peers, so one death after a short cut would stop queries and moves. And a replica that misses a sender's last blocks has no sign of it |
| A second flag, renewed every second by comparing ranges | Not built. It is wrong for up to that second, and costs traffic when nobody asks |
| Compare with the peers when somebody asks | Kept. Evidence queries already had this barrier, with its rule for a peer that is down. The answer is about all that was acknowledged before the question, whatever the fault was |

Ranges say nothing of damage, so the check also needs a store that has been read once since its start.
[The squad tier](../docs/internals/squad-tier.md#up-to-date) has the rule.
