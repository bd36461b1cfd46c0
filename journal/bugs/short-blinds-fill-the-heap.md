# Short blinds filled every heap

**Found by.** An independent tester (a model).

**How it showed.** `sizes/short_blinds_fill_the_heap`: 40 robots with 60 blinds each, among 2,000 sites with a lookback of six hours.

**Cause.** Each place kept a spell for each blind and each of its concerns, for the whole lookback, with its own copy of the concern's name. Each new spell was also compared by its terms with all of its agent's.

**Fix.** Beyond its share of the rule's million spells, a place joins each agent's older blinds whose windows touch. Up to twice that share it waits for their lifts to count, so no window changes its answer. Beyond it, it joins them at once and drops their lifts, which leaves more Unknown. Spells share their terms, also when restored.

**Test.** `LongHistoryTest.blindsThatRunIntoEachOther...`.

**Cost.** At such a place, a later recovery of one old blind may leave its doubt. A span that covers them all lifts it. A joined blind is no longer cut short by the end of its agent's service. Taking in a blind still costs time at each place in reach: in the script no node ends now, but a Violation still took 13 s, with three nodes on four shared cores. That is open. Stack dumps showed `AwaitedLifts.takeSealed`, which now looks only at agents with news, and `Headroom.search`.

**Options and wrong guesses.** A lower cap in `joinOlder` would also join across gaps, and make Clear windows Unknown. Always joining as spells arrive would lose the narrowing by the next fix, which speaks of one spell. Always waiting for the lifts was tried first: it passed its test, and a real node still ran out of memory, as a backlog's coverage comes after all its doubts. Counting them as a crowd would stop naming the agents. Sharing one spell among places fails, as each is reached at another time.
