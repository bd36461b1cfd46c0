# Imported pictures counted twice

- **Found by** an independent tester (a model).
- **Showed.** `clients/import_doubles_after_full_disk`, `suspects/imported_picture_counts_twice`, and a card whose fixes were 6 m from the log's.
- **Cause.** The import compared with whatever the robot still kept, matched by place too, and left no memory for a source that recovered later.
- **Fix.** `KeptStamps` requires the whole log since the first collect. Time and kind alone match. `ImportedCollects` keeps the added collects in the spool, among the seen lines, so its format is unchanged.
- **Test.** SensorRecordTest.
- **Cost.** A card of time whose copies are dropped cannot be imported. Only the last 1,024 added collects are remembered one by one. A source's late collect within the span of the others is kept as doubt, which another import lifts.
- **Options.** Dropping every late collect of an imported span needs no limit, but would lose one that the card lacked. A robot usually has no token with which to read its log from the cluster.
