# A roster's title "Fleet of Ft. Worth" is refused

**Found by** an independent tester (a model).

**Cause.** A line above the headings that names another unit is refused, and "Ft." is one.

**Fix.** The refusal stays, and now also says what to do if the line means no unit. "Ranges: Ft. Speeds: m/s" has the same spelling, so telling the two apart is a guess, and a wrong one reads feet as metres.

**Test.** `OneChangeOfMissionTest.aTitleThatMayMeanAFortOrFeetIsRefusedWithTheWayForEach`. It replaces a test, expected to fail, that wanted the title read.
