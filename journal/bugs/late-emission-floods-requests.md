# One late emission held up live Violations for over a minute

**Found by** an independent tester (a model).

**How it showed.** A day-old emission broke ten zones with `within: 24h`. Another rule's Violation had not come after 60 s.

**Cause.** Each broken window had its own event request, 86,000 at once. The leader walked them all at each commit, and asked
again each second.

**Fix.** One request covers a run of windows: it asks about the seconds that all their lookbacks share, if those reach the
budget (`PlaceState.widened`). It takes no answer about other seconds. The latest four windows keep their own requests. Where
runs are short, a leader asks about at most 48 requests of a place at once: the oldest, the latest, and others by turns.

**Test.** `LongSpanTest`. In the tester's run the live Violations now wait at most 14 ms.

**Cost.** The shard's state holds two more fields for each open request. A backlog's Violation may name fewer events than
before; they still prove each window.
