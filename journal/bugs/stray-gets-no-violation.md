# A stray's piece at another region's place proved nothing

**Wrong answer.** A region holds only the places in its agents' bounds. A piece outside them left no fact, so the owner held it as lasting doubt: Unknown for a Violation, and marks on Clears that were right.
If the stray was no guest there, the owner went on clearing until its row came.

**Fix.** The notice now blocks, with or without the row, until the home has copied the place and folded it. Three things had to follow.

- A copied cell made every squad fold the whole mission again, since no lookback found past stays. It does now, and passes over logs that never left their bounds.
- The home can now prove Violations there, and the owner did not know. It would have raised a budget without that region's fence. It commits the sharing before it states the place.
- A place that is added later may have such a piece in its lookback, so the owner then goes back to the notices of those hours.

**Tests.** `BorderPropertyTest`, which no longer excuses excursions; `BorderSchedulesTest.aStrayBlocksThePlacesWhereItWasUntilItsRegionHasFoldedThem`;
`BorderOrdersTest.aStraysPiecesProveTheirViolationAndItsRegionIsFencedForAWhile`.
