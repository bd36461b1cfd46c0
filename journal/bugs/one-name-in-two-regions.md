# Both sides of a cut gave out one name (half of K116)

**Found by** a reading of the code, and shown by an independent tester (a model): `suspects/known_one_name_on_both_sides_of_cut`.

**How it showed.** `explain` called a broken place Clear, and the export could not be applied.

**Cause.** Both took the name to have one owner. An order for it went to the last region that claimed it.

**Fix.** `explain` gives the graver verdict. The export, and an order for that name, are refused with the steps that rename one of the two. An order with `--region` means that region's.

**Test.** `ExplainEndpointTest`, and `tests/known/replaced/one_name_on_both_sides_of_cut.py`, which follows those steps.

**Options.** Refusing new places in a cut would break the promise that a cut-off region takes its own orders. Renaming one by itself would change a name that verdicts, permits and robots already use.

**Later.** A reconstruction finds tracks by name, so it drew the other region's agent too. One that names such an agent is now refused without a region, and a namesake's track is never drawn.
`agent run` and `key clears` take `--region`. `RegionalOrdersTest` has all three.
