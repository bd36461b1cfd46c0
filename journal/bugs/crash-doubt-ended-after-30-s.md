# A crash's doubt ended 30 s after the first line that followed it

**Found by** an independent tester (a model).

**How it showed.** `clients/crash_doubt_ends_early`.

**Cause.** The agent guessed that an old line after a skip was a backlog's, and that what was lost lay at most 30 s after it. A greeting borrows the time of a recovered action, and looked the same.

**Fix.** The guess and its two guards are gone. Doubt for a skip runs until the line came.

**Test.** `CrashedSourceTest`.

**Cost.** One lost line in a client's long backlog puts the rest of that backlog's time in doubt, until the source recovers it.

**Options.** A third guard, for greetings, would have been one more guess.
