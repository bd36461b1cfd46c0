# A place that was renamed into another region forgot what had been permitted

**Found by** `RegionsAsOneTest.anyOrdersOfEveryKindDoToo`, at seed 12062.

**How it showed.** A false Violation, with no fault: the permitted collects of the lookback counted.

**Cause.** A renaming is seen where one mission drops a place and adds another on its ground. The two homes each saw half.

**Fix.** A place cannot change its home under one name. One with permits now cannot under two, and the refusal names both ways on (`MovedPlaces`). A region of 0.6.0 does not tell what it drops or adds, so then it is not refused.

**Not built.** To send the past with the share. A plan would have to fetch it again at its time, when the other region may be cut off.

**Test.** `RegionsAsOneTest.aRenamedPlaceKeepsWhatWasPermitted`.
