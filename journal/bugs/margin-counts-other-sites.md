# `explain` counted collects of other sites and kinds in a margin

**Found by** a reading of the code by a model.

**How it showed.** In a test, a collect that named another site was a piece.

**Cause.** `Margin` asked only whether the rule knew the site.

**Fix.** It must be this site, and one of the rule's kinds.

**Test.** `ExplainerTest.aCollectOfAnotherSiteOrKindHasNoPartInAMargin`.

**Cost.** None.
