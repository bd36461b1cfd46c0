# A rule with no place in a region made its status Unknown

An independent tester (a model) found it, with `people/region_without_zones_is_unknown`.

**Cause.** A rule with no verdicts counted as Unknown.

**Fix.** The status lists only the rules that have a place in its scope.

**Test.** `SliceQueriesTest`.

**Cost and options.** None.
