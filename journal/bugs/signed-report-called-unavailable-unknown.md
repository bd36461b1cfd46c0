# A signed report called a lost Violation Unknown

**Found** by an independent tester (a model): `takeover/signed_report_calls_shown_violation_unknown`.

**Cause.** `unavailable` is a flag on an Unknown, which the page did not read.

**Fix.** The report is refused, as the manual promises, and the refusal names the place and the time. The page also calls evidence awaited, and not lost, where other answers do. **Test.** `ReportPageTest`.

**Cost.** A node of 0.6.0 does not sign such a page with ours. Where a robot has burnt, only the periods before and after can ever be signed.

**Wrong guess.** Our first fix gave such time a row of its own, which weakened the promise.
