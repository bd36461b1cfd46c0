# Two healthy clients swapped seats

- **Found by** an independent tester (a model).
- **How it showed.** After a restart navigation spoke first, with a position. The robot was blind for good.
- **Cause.** That line took the camera's seat, and the camera could not take the other.
- **Fix.** Seats are matched afresh whenever a client shows more of what it reports. See [the design](../positive-word.md).
- **Test.** `SuccessionTest.clientsFindTheirSeatsWhateverTheirFirstLines`.
- **Cost.** The spool stores what each seat has reported, and who holds it.
