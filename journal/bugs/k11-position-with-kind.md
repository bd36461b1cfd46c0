# A position with an action's fields was Clear

**Found by** the black-box checker, and again by an independent tester (a model).

**How it showed.** `{"type":"position","kind":"imagery","site":"s"}` was recorded as a position, and the site was Clear.

**Cause.** `Lookalike` read the other fields of every type but `position`. When the checker first showed it, the manual and the checker were
changed, not the product.

**Fix.** A position with a `site`, an `amount` or a `kind` that the mission knows is a lookalike. Traces and the agent refuse it, and the
fold raises doubt for any other client's. The checker's case expects doubt again.

**Test.** `LookalikeTest`, `MisreadInputTest.anActionUnderAnotherTypeIsRefused`, and `LookalikeCases` of the black-box checker.

**Cost.** A position's other fields are scanned for those names. A client that uses them for something else must rename them.
