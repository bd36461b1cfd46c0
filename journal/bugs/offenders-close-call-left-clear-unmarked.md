# A Clear stayed unmarked when an offender's piece made it too close to call

**Found by** `RegionsAsOneTest.anyOrdersOfEveryKindDoToo`, at seeds 11017, 13058, 14017 and 14066.

**How it showed.** A robot strayed in a cut, and collected within the tolerance of another region's site. The plain cluster said Unknown. The owner said Clear, and still did after it had heard.

**Cause.** Only a late record had closed windows looked at again for close calls. An offender's piece marked a Clear only if it proved a breach. A plain cluster did the same after a jam.

**Fix.** An offender's piece, and the notice of a stray's visit, announce themselves as a late record does. The Clear is then in question.

**Test.** `RegionsAsOneTest.aStraysCloseCallMarksAClearThatDidNotWaitForIt`.
