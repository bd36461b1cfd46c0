# k9-acts-after-off

- **Found by** an independent tester (a model).
- **How it showed.** A picture after `off` was lost in a crash, and the site was Clear.
- **Cause.** An `off` was believed through any restart.
- **Fix.** After an unclean stop it covers only up to its `until`. See [the design](../positive-word.md).
- **Test.** OffPromiseTest, and the simulation, whose robots no longer await their return.
- **Cost.** A pulled battery with no numbers is doubt for the rule's lookback.
