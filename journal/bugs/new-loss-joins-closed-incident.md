# A new loss joined an acknowledged incident in silence

Found by an independent tester (a model): `people/known_gap_joins_closed_incident`.

**Cause.** Only another agent or another marked Clear was news.

**Fix.** A later gap of the same agent renews the incident, so no earlier note covers it.

**Test.** `RegionalPagingTest`.

**Cost and options.** It takes no new number. With one, a node that read an old feed again would count more news than the notes of 0.6.0 name, and reopen them all. So a note that is given after the loss covers it, also under an id that was shown before.
