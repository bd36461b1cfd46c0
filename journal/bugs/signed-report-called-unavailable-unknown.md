# A signed report called a lost Violation Unknown

**Found** by an independent tester (a model): `takeover/signed_report_calls_shown_violation_unknown`.

**Cause.** `unavailable` is a flag on an Unknown, which the page did not read.

**Fix.** The page has words for it. It also calls evidence awaited, and not lost, where other answers do. **Test.** `ReportPageTest`.

**Cost.** A node of 0.6.0 does not sign such a page with ours. **Options.** Refusing the report would refuse it for good, where a robot has burnt.
