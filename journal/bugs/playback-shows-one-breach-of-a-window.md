# Playback showed only the first of two breaches in one window

**Found by** `ConsoleTruthTest`, whose input was then made easier, and a reading of that change.

**Cause.** A reconstruction took its pieces from the verdicts, and a window's verdict names one proof.

**Fix.** The scene names the broken times. Each region already reads its nearby agents' logs for their tracks, and now also picks what counted at the place then (`FurtherPieces`).
Those that no verdict names are marked `further`, and get the room that is left. Reading only the named agents' logs would miss a second breach by others.
They count for the rule, but need not make a breach by themselves. An agent too far away for a track is not searched.

**Test.** `ConsoleTruthTest` has its first input back, and failed before the fix. `NearbyTracksTest` has a bystander's emissions and stays.
