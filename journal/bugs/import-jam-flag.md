# `import` took rows with `gps_jammed=true` for fixes

**Found by** an independent tester (a model).

**Cause.** The words for a jammed or failed receiver were known as values, and not as headings.

**Fix.** They are headings of a fault too. `gps_error` with numbers other than 0 and 1 is a distance, and denies nothing.

**Test.** Nine rows of `MisreadInputTest.aRowThatDeniesItsFixHasNone`, seen to fail.

**Cost.** None.
