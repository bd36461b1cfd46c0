# Kept collects were refused once their kind had left the robot's row

**Found by** an independent tester (a model).

**How it showed.** `removed_kind_drops_kept_collects`.

**Cause.** The reader of lines had only the robot's latest row.

**Fix.** It has the kinds of all its rows.

**Test.** `SocketLinesTest`.

**Cost.** A later collect of that kind is now stored and breaks `limits`, where it was doubt.

**Options.** The row of the line's own time is not known until the agent has the cluster's time.
