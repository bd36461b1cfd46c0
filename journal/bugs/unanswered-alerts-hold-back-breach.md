# Warnings that timed out held back a page by 5 s each

**Found by** an independent tester (a model).

**How it showed.** With twelve hung warnings a breach was paged after a minute.

**Cause.** Alerts went one at a time, oldest first, and a round ended at the first timeout.

**Fix.** `Lanes` sends side by side, with separate threads for pages and the rest, and for new and failed ones. Rounds overlap.

**Test.** `AlertSenderTest.aWarningThatIsNotAnsweredHoldsBackNoBreach`.

**Cost.** A receiver may get up to 32 requests at once, and different incidents in any order.
