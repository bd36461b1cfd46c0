# A thief's Clears stayed unmarked if the agent was enrolled again before the theft

**Found by** an independent tester (a model).

**How it showed.** A stolen key sealed the windows that its replaced log still owed. They became Clear, stayed so after `key revoke`, and could be proved.
The key could also seal them after the revocation.

**Cause.** A revocation left out a log whose service was over at the theft, though it still owed markers.

**Fix.** It covers every log of the name, each from where that log was sealed at the theft (`Thefts`). One date for all would have marked every Clear since
the old log's loss. A replaced log that nobody has sealed since marks nothing.

**Test.** The three cases of a replaced log in `StolenKeyTest`. Two were seen to fail, and the third guards against too many marks. The tester's script passes.

**Cost.** The order needs the shard of each earlier log. The spool of a replaced log cannot be delivered after a revocation.
