# Two sorts of uncertain piece counted for nothing

| found by | how it showed |
|---|---|
| An independent tester (a model), with `suspects/known_action_at_the_start_is_clear` | A picture and a whole budget were stamped 100 ms before `starts`, with a tolerance of 250 ms. The first windows were Clear |
| A reading of the code | A drone was seen above its `max_height`. Its next fix had no `agl`, was taken to be below that limit, and left a layer Clear |

**Cause.** Tracks drop all that is stamped before the start. They also take events in any order, so they cannot know that an earlier one has disproved a limit.

**Fix.** The reader that has the log in order reports both as doubts with a weight, for just the places concerned (`UncertainPieces`). They are weighed against the room that is left, with the cause `too_close`.
A `blind`, or an action with no fix, within the tolerance of the start now reaches into the mission too.

**Tests.** `EdgesOfDoubtTest` and `DisprovedExcuseTest`. The oracle now knows the rule for heights; without it, seed 58 of `EnginePropertyTest` called the new doubt needless.

**Cost.** For a layer, an offender's fix with no height spreads like a lost fix, so by `position_error` and not by `fix`.

**Mistakes in the first fix,** both found by another tester (a model). An `off` with no `until` spread at top speed. And a backlog's doubts were not late, so they marked no Clear.

**Options.** Near facts would be a little narrower. But a zone's near totals are counted again in three places, each of which would have had to read from before the start.
A layer that holds all heights up to a disproved `max_height` still counts a fix with no height as inside. The contract says so, and a fact cannot be taken back when an earlier event arrives.
