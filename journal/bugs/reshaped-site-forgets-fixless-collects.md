# A redrawn site forgot the collects that named it without a fix

**Found by** an independent tester (a model).

**How it showed.** Its outline was widened by 1 m, and it was Clear with all four kinds collected.

**Cause.** Only nearness ties a collect to a later site, and no doubt was raised since the name resolved to the old one.

**Fix.** Such a collect puts in doubt exactly the later sites for which it would count if it were in range. A `Doubt` can name one place for that.

**Test.** `StoredPastTest.aCollectWithNoFixPutsOnlyTheSiteThatWasRedrawnInDoubt`.

**Cost.** The redrawn site is Unknown for a lookback.

**Options and wrong guesses.** An ordinary doubt would have blocked all the neighbours for a lookback. Counting the collect would give a false
Violation at a site that has really moved.
