# A restore brings back access that was ended from another folder

**Found by** an independent tester (a model). An admin removed a viewer from her own folder. All disks were lost, and after `cluster resume` the viewer's token worked.

**Why no fix is possible.** Take the same story without the removal. The backups, the nodes' folders and the folder that resumes are the same, byte for byte, and there the viewer must get back in.
Only her folder differs, and nothing is asked of it. An order over HTTP leaves no record at all.

**What holds.** No named token works until `cluster resume`, so the removal can be repeated first, like any lost order. The manual's step now names it.

**Options.** Ending every named token at each restore would shut out the whole shift, and every program, after a disaster. An admin who cannot tell what was ended can do that with `access remove`.
