# A repeated order for later held up the orders after it

**Found by** an independent tester (a model): `operator/restore_cannot_repeat_orders`.

**How it showed.** A stand-down for the evening was followed by a lower budget for the afternoon. Repeated in that order after a restore, the budget was refused, and its Violation became Clear.

**Cause.** No change may apply before the latest one. At first the stand-down had entered the mission at once. Repeated, its time had passed, so it entered at that time and became the latest.

**Fix.** Only changes of places and rows hold up earlier ones (`Amendment.latestEditMs`). Stand-downs, resumes and new logs already lie out of order when given for later. The manual now says to repeat
orders by the times from which they apply, which also covers a plan whose time came between two others.

**Test.** `RepeatedOrderTest.oneThatWasForLaterHoldsUpNoOther`.

**Cost.** None. Two changes of places that are repeated in the wrong order are still refused, and only another restore takes the first back.

**Options and wrong guesses.** Entering the repeated order at the doubt's start fails at the fence, since the backup has decided windows after its last order, and only the shards know how many.
