# A report of 4,000 named places failed with the bare words `status 414`

**Found by** an independent tester (a model): `sizes/signed_report_of_many_places_gets_414`.

**How it showed.** The command gave no cause.

**Cause.** The names go in the address, which may take 64 KiB.

**Fix.** The refusal names the cause, and says to ask for the whole rule or in parts.

**Test.** `HttpApiTest.aQuestionWithTooManyNamesIsRefusedWithAWayThatWorks`, which failed first.
