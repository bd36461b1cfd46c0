# A repeated `mission cancel` or `key rotate` meant something else

**Found by** a reading of the code, while writing a test that loses and repeats every kind of order.

**Cause.** A plan's number is its order's revision, which a restore changes, so the printed cancellation named no plan. A rotation's grace began anew.

**Fix.** The printed commands give the plan's time (`--same-as`) and the grace's end (`--until`). **Test.** `RepeatCommandTest`.

**Still open.** A lost plan whose time has passed applies as soon as it is repeated, and can then not be cancelled. The manual says to leave it out.
