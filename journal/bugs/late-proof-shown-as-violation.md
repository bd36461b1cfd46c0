# A neighbour showed a marked Clear as a Violation

An independent tester (a model) found it, with `borders/late_record_makes_rollup_violation` and `borders/clear_turns_violation_and_back`.

**Cause.** A proxy gave its own contradicted Clear as a Violation. Readers turned that back into a mark only if they had the owner's Clear at hand. A copy that was made for a stray's past did the same.

**Fix.** Such a record is a `Verdict.lateProof`. Every reader asks `Selector.provedPart`, which leaves out late proofs, and windows that had ended when the place was copied. They still mark a Clear, reach the owner and page.

**Test.** `RegionsAsOneTest`, `ShownProofsTest`, `SliceQueriesTest`.

**Cost and options.** In a cut such a window is `unavailable`, though it is paged. To show it as a marked Clear is wrong too: an owner that was still waiting calls it a Violation. Dropping it from the shard's answers was tried, and broke the rule that a query omits nothing of the feed.
