# A refused greeting vouched for everything, and a refused `blind` for its span

**Found by** an independent tester (a model).

**How it showed.** `refused_greeting_vouches_for_all` and `refused_blind_reads_clear`: one unknown word gave false Clears.

**Cause.** A refused line was doubt only at its own time. These two kinds speak of later time.

**Fix.** The agent still takes the limit: the concerns word by word, or a `blind` of everything for that span.

**Test.** `SocketLinesTest`.

**Cost.** None for lines that are right.

**Options.** Accepting unknown words would hide a typing mistake from its author. A `blind` whose `until` cannot be read at all is still doubt only until it comes.
