# A late `off` had no effect

- **Found by** a reading of the code.
- **How it showed.** In a unit test, an `off` that came behind the log's end was stored only as a late record, so the parked robot went on blocking.
- **Cause.** A late record counts as a position, and the agent's own repeated fixes passed for a return.
- **Fix.** If nothing but repeated fixes has followed it, the `off` is logged again at the log's end.
- **Test.** `LateLinesTest.aLateOffHoldsFromNowUnlessTheRobotHasGoneOnSince`.
- **Cost.** One more event.
