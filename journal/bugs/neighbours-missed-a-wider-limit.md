# A cut-off region could raise `max_emit`, and could not shrink an area

Found by an independent tester (a model), with `borders/raised_max_emit_gives_false_clear` and `borders/smaller_area_is_refused_in_cut`. In the first, the neighbour called a broken budget Clear.

**Cause.** `Intent` asked whether joining the two rows gave the old one, and left `max_emit` out. But 0 excuses an agent from budgets, and any two areas join to no area.

**Fix.** `Excuse` lists the columns, and says for each whether one row covers another. Its switches have no default, so a new entry must answer each question.

**Test.** `IntentTest`.

**Cost.** Raising a border agent's `max_emit` now needs its neighbours. Telling them only of a rise from 0 lost: every value bounds `at_risk`.
