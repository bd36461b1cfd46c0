# An imported card was dated by a wrong clock

- **Found by** an independent tester (a model).
- **Showed.** `clients/import_takes_wrong_clock`: pictures were stored 20 s early, and their true windows became Clear.
- **Cause.** A file's times were taken as the cluster's.
- **Fix.** The import refuses a record that lacks a collect which the log has in its span. On a robot whose clock is wrong it also needs `--true-times`.
- **Test.** `SensorRecordTest`.
- **Cost.** More refusals. If the log has none of the rows, the import needs `--true-times`. At first rows within the log's doubt were believed, but a hovering robot's wrong times look just like those.
- **Options.** Converting by the robot's offset would guess which clock wrote the file.
