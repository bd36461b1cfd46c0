# Logs that were full of holes kept their squad from proving a budget's Violation

**Found by** a reading of the code.

**How it showed.** With 19 logs of 16,000 holes each, the squad's answer to an event request was over 1 MiB. A shard drops such a message, so
it could not prove a breach that a sound agent of that squad had made alone.

**Cause.** An answer names each agent's events from its first emission to its last, in one range between any two holes.

**Fix.** An answer that would not fit names only as many agents as do, by amount for each byte, and adds up only theirs.

**Test.** `LongLookbackTest.logsThatAreFullOfHolesDoNotSwellAnAnswerBeyondWhatAShardTakes`, seen to fail. Not run on real processes.

**Cost.** Such an answer is read from the disk, twice. A breach whose proof itself needs over 1 MiB of one squad's ranges, about 150,000 holes, stays Unknown
until some are filled.
