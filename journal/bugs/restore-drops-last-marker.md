# A marker that a restored cluster had rejected was never sent again

- **Found by** an independent tester (a model).
- **How it showed.** The mission's end had been put off after the backup. After the restore and the same order, the last windows stayed Unknown.
- **Cause.** The marker was rejected as outside the mission, which the agent took as final.
- **Fix.** What was rejected so is offered again whenever the agent has asked for the mission's changes.
- **Test.** `RedeliveryTest.theLastMarkerGoesAgainOnceALostOrderHasPutOffTheEndAgain`.
- **Cost.** What stays outside is sent and reported again at each change.
