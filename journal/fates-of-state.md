# Stating what each operation does with each piece of state

Restores, take-overs and splits copy a whole configuration, and patch what their author thought of. A dozen bugs were pieces that nobody had thought of.

`state-fates.txt` gives each piece a fate under restore, take-over, hand-back, `add-region`, drain and revoke. `StateFatesTest` finds the pieces in the source: the configuration's parts,
each kind of setting that is written, each folder of data that is opened, and each file name of a folder. It fails on one that is not listed, on one that has gone, and on a missing fate.

It makes an author think, and does not check that a fate is true. It misses a new field or file within a listed piece, and state that is stored through a new helper under another name.

| option | why not |
|---|---|
| An enum of settings, whose constructor demands the fates | It covers no file or folder, and three modules own settings that the lowest would have to list |
| Fates that the operations carry out | Nearly all are "kept". The others each need code of their own |
