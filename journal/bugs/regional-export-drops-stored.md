# A regional export forgot who is stored

**Found by** using a running cluster.

**How it showed.** `mission export` left `state` empty, so a cluster made from it would await 300 robots on a shelf.

**Cause.** `MissionParts.join` kept only the rows.

**Fix.** It keeps the state too.

**Test.** `MissionSplitTest`.
