# After a place is changed, a squad that has returned stays `blocked` while another is away (open)

**Found by** an independent tester (a model).

**Cause.** From a reading: `Blockages.waitOnlyFor` needs a new Unknown of the old place, and a place that has ended gets none.

**Left to try.** Repeat the Unknown of an ended place when its blockers change.

**Test.** `tests/known/readers/changed_place_keeps_wrong_blocker.py`, expected to fail.
