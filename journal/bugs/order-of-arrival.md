# A geofenced agent gave Clear or `too_close` by the order of arrival (K20)

**Found by** an independent tester (a model).

**How it showed.** It hovered at its fence, 40 m from a cell.

**Cause.** Reach was cut to the agent's area, and near stays were not.

**Fix.** Under `scope: reach` a cell that the area rules out gets no near stay, unless those fixes leave the area.

**Test.** `ExplanationTest.aGeofenceThatExcusesAnAgentAlsoKeepsItFromBeingTooClose`.

**Cost.** None.

**Options and wrong guesses.** The rest of K20 stays: near facts are not narrowed by earlier anchors. Both answers are then sound.
