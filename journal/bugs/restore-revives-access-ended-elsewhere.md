# A restore brings back access that was ended from another folder

**Found by** an independent tester (a model). An admin removed a viewer from her own folder. All disks were lost, and after `cluster resume` the viewer's token worked.

**Why nothing can tell.** Take the same story without the removal. The backups, the nodes' folders and the folder that resumes are the same, byte for byte.
Only her folder differs, and nothing is asked of it. An order over HTTP leaves no record at all. Release 0.7.0 took that to mean that no fix was possible, and let every name back in at `cluster resume`.

**Fix.** Where the cluster cannot know, it fails closed. A region that has lost history suspends every earlier name and sign-on group, and ends every earlier join token. `access confirm` restores a name with its old token.

- Only that region suspends. Other regions have lost nothing, and their shifts go on. Its 401 has a header by which the client turns to their nodes.
- A grant is "earlier" by its own time, and not by being in the backup. A name that was granted after the backup comes back from a neighbour, and may have been removed in a cut as well.
- A confirmation is a setting of that region, tied to the history and to the grant's time, which it does not change. So a removal that old nodes hand over later still wins, and a second restore voids it.
- While the doubt lasts, the suspension is worked out from the history's number, and `resume` stores it. The first design wrote it in `Restores.begin`. But every stand-in computes that configuration for itself, so hosts of two releases would have differed, and a gate on the format would have left out every backup of 0.7.0.
- Until `resume` the answer is 503, so a running `watch` waits and is still there when its name is confirmed.

This replaced the rule that a named token works during the doubt if a region that has lost nothing answers. That region could not know of a removal behind a cut either.

**Options.** Ending all tokens would make an admin hand out new ones to the whole shift, and to every program, just after a disaster. Confirming a removal only once it is mirrored would forbid it in a cut, where it is most needed.

**Cost.** One audited command after a restore, a take-over or two lost disks, and new join tokens. The sign-on provider itself is not suspended, only its groups.

**Tests.** `EndedTrustTest`, `InvitationsTest`, and `SuspendedAccessTest` on real processes.
