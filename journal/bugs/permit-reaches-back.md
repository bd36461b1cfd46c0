# A permit could be dated into the past

**Found by** an independent tester (a model): `verdicts/permit_reaches_back`.

**How it showed.** `permit add --as-of` a minute ago excused the trespass of a drone that was still jammed.

**Cause.** `mission apply` refused only windows that were decided. Stand-downs had a guard of their own, which in turn allowed any time at all after a restore.

**Fix.** `Backdating` says how far back such an order may reach: to the present, or into the time in which orders may have been lost. `mission apply` asks it whenever its outcome alters
who was permitted in the past, so ending a permit and moving an agent into or out of a permitted squad count too.

**Test.** `PastPermitsTest`.

**Cost.** Such an order is refused, and says to give a later time.

**Options and wrong guesses.** The permit could have been cut at the present, and the rest of the order dated back. That needs two versions of the place from one order, and has no meaning for a
change of squad. It would also accept a time and then ignore it.
