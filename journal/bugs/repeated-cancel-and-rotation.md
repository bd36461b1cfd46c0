# A repeated `mission cancel` or `key rotate` meant something else

**Found by** a reading of the code, while writing a test that loses and repeats every kind of order.

**Cause.** A plan's number is its order's revision, which a restore changes, so the printed cancellation named no plan. A rotation's grace began anew.

**Fix.** The printed commands give the plan's time (`--same-as`) and the grace's end (`--until`). **Test.** `RepeatCommandTest`.

A plan whose time has passed is [a case of its own](cancelled-plan-applies-when-repeated.md).
