# A cancelled plan applied when it was repeated after its time

**Found by** a reading of the code. A restore loses a plan and its cancellation. The plan's printed command then applied at once, and the cancellation's found no plan.

**Fix.** A plan's printed command has `--planned`, and is refused if a rehearsal shows that it would no longer make a plan. The message says to skip it if it was cancelled, and otherwise to leave the option out.
The cluster cannot choose, since it has lost the cancellation if there was one.

**Test.** `RepeatedOrdersTest` and `RepeatCommandTest`, written with the fix. **Cost.** An uncancelled plan whose time has passed takes a second command.

| option, by reasoning | why not |
|---|---|
| Keep it a plan until `cluster resume` | Later repeats are worked out by the command from the mission in force. They would not see its places, and `--overwrite` could silently fail to undo it |
| Let the cancellation undo it | A retirement cannot be undone |
| Have the folder remember cancellations | The order may have come from another copy, or over HTTP |
