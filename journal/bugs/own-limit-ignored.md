# A place's own limit was ignored

**Found by** an independent tester (a model).

**How it showed.** `at_most: 0` beside `id`, under another spelling beside a null, or before a second `at_most`, gave way to the rule's 3.

**Cause.** Only `properties.at_most` was read, and of a repeated key the last counted.

**Fix.** All three are refused. Orders refuse a repeated key too, since `dry_run` could be given twice.

**Test.** `MisreadInputTest.aLimitThatWouldBeIgnoredIsRefused`, `OrderInputTest`.

**Cost.** None.
