# Another source's action with no fix ended the repeating of an idle robot's fix

**Found by** an independent tester (a model).

**How it showed.** `idle_robot_loses_its_fix`: a long stay was Unknown, and never told.

**Cause.** The agent repeated the log's last place, and kept that only across a `blind`.

**Fix.** It keeps it across an action too, unless the source of positions gave that action.

**Test.** `SocketLinesTest`.

**Cost.** None.

**Options.** Giving the action the last fix would make up evidence. The place is not stored, so a restart right after such an action still loses it until the next fix.
