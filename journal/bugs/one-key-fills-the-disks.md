# One agent's backlog filled the disks

**Found by** an independent tester (a model).

**How it showed.** A broken robot sent an hour's allowance at once, and another's breach was never shown (`suspects/known_one_key_fills_the_disks`).

**Cause.** The allowance for the past took no account of the disk.

**Fix.** An agent may run ahead of its rate by an eighth of the room that is left, through all its nodes together. The rest waits in its spool.

**Options.** A fixed cap would slow honest backlogs on disks with room to spare. The first fix capped only sparse frames, at an eighth for each node, and the disks still filled:
an agent has a quota at each of three nodes, and three bursts alone are 48 MiB.

**Test.** `QuotaTest`. The script's disk claims ample room until it is full, which no node can foresee, so `tests/known/replaced/` has it with a disk that tells the
truth.

**Cost.** On a nearly full disk a long backlog arrives at 128 kB a second. An agent can still fill a disk at that rate.
