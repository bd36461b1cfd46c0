# A new breach among Unknown windows paged nobody

**Found by** an independent tester (a model).

**How it showed.** With a bystander jammed, a second breach of a cell sent no message, and the note on the first covered it.

**Cause.** A breach was renewed only if a Clear had resolved it.

**Fix.** An incident keeps the windows and agents that it covers, and pages for anything else. See [what is news](../what-is-news.md).

**Test.** `PagingTest.aBreachThatReturnsAmongUnknownWindowsIsPaged`, and the random feeds of `PagingTest`.

**Cost.** A breach that flickers pages at each return. Each node reads the whole feed once after the upgrade, and sends no incident until it
has.

**Options and wrong guesses.** The random feeds then found that a part which was split off, merged and split off again reused its id, and so
was mute. It gets a new one.
