# A collect that named a far site broke no limit, once its region had held a copy of that site

**Found by** `RegionsAsOneTest.anyOrdersOfEveryKindDoToo`, at seeds 11057, 12036 and 13059.

**How it showed.** The plain cluster had a `limits` Violation, and the regional one none.

**Cause.** A site counted as out of reach only if the slice had no place of its name. A copy that had ended, after a stray's visit or a cancelled plan, had the name and no shape to check the range against.

**Fix.** A site is far whenever no copy is in force and no order on it is awaited (`SiteNames.isFar`). That waits for `cluster finalize`, as awaited sites do.

**Test.** `RegionsAsOneTest.aCollectThatNamesAFarSiteBreaksLimitsAlsoOnceItsCopyHasEnded`. Its first form had no cut, and passed without the fix.
