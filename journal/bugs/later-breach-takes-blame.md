# A later breach takes the blame for a late record's contradiction (open)

**Found by** an independent tester (a model).

**Cause.** `LimitsDecider.offenceIn` takes the newest breach, and does not ask whether it precedes the proof's events. The judge accepts either explanation.

**Left to try.** Pass over a breach that follows all of that agent's events in a proof which holds a late record.

**Test.** `tests/known/rules/later_breach_takes_blame.py`, expected to fail.
