# One flipped bit in a folder's file gave a false Clear, or became an order

**Found** by independent testers (models): `nodes/damaged_mission_file_gives_false_clear`, `nodes/damaged_revocation_marks_good_clears`,
`suspects/damaged_mission_file_spreads_to_added_nodes` and `suspects/damaged_token_file_undoes_renewal`. A reading of the code added a damaged version that freezes `latest-placement.bin`.

**Cause.** Every file in `data/` had a checksum, and none beside it. Nodes never compared their first missions.

**Fix.** `SettingsFolder` seals what it writes and checks what it reads (`FileSeal`). A node keeps a second copy of each file, and mends it at a start. Any other folder refuses the file by name.
A node's start, and `cluster ready`, seal older files. Damage that is older than its seal is left to `OriginCheck`, which stops a node whose first mission differs from most others'.

**Tests.** `DamagedFolderTest` damages every file of the three kinds of folder, and fails on one that it does not know. `OriginCheckTest`.

**Cost.** A node has its mission twice. The comparison waits for `cluster finalize`.

| option | why not |
|---|---|
| A header | 0.6.0 could not read it, and its agents get these files long after any `finalize` |
| A checksum in a second file | People copy single files to robots, and 0.6.0 rewrites them. Either would look like damage |
| Just append it | A mission's last parts are optional, so 0.6.0 would read the seal as a tolerance. They are now written in full. For the same reader, the seal of an atlas is an unknown field, and that of a text is white space |

**Not covered.** `partner.bin` has [a seal of its own](partner-file-had-no-seal.md). `key-logs.txt` and the keys have no seal.
A file that was [cut short](cut-file-passed-for-an-old-one.md) lost its seal, and was at first refused only if it did not parse.
