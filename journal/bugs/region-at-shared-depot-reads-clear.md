# A region that shared its depot read CLEAR

**Found by** an independent tester (a model).

**How it showed.** `status --region west` had no row for the rules, whose places beside it were Unknown.

**Cause.** Each place had one region, so a tie gave all to one.

**Fix.** A place belongs to every region that is about as near as the nearest. A region with no place holds them all.

**Test.** `OverviewTest.regionsShareThePlacesBesideOneDepotAndNoneGoesWithout`.

**Cost.** Places at a border show in both regions.
