# An `off` outlasted a return that had arrived before it

- **Found by** an independent tester (a model).
- **How it showed.** By reading. In a test, a restart after such a return recorded no doubt.
- **Cause.** `OffPromise` went by the order of arrival, and the `off` came on a lagging feed.
- **Fix.** A new `off` ends at the first later event that is already queued, or at once if the log has passed it.
- **Test.** `OffPromiseTest.aReturnThatOvertookTheOffHasEndedIt`.
- **Cost.** None.
