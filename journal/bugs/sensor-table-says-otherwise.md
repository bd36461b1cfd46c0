# `agent import` ignored what a table's rows said

**How it showed.** A camera's table whose `drone` column named another robot lifted this one's doubt, and the window became Clear. Rows with `kind` radio or `type` position were stored as imagery, and gave a Violation.

**Cause.** The reader of positions was used with no column for the agent, since `name` is a picture's there. It left out all other columns, with only a note.

**Fix.** `CollectTable` takes a column for the robot's by its heading or by a roster name in it, and refuses columns that say what else a row is.

**Test.** `SensorFilesTest.aTableThatMaySaySomethingElseIsRefused` and `onlyTheRobotsOwnRowsCount`.
