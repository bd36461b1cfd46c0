# An imported log's doubt about a camera hid the vehicle's position

**Found by** running the manual's example of an import.

**How it showed.** The ArduSub log gave no Clear for its occupancy rule. Release 0.4.0 gave 304 of 432.

**Cause.** Its camera never gives its status, which has since become a blind each second. Those had no fix, and an event with no fix puts the position in doubt. An agent gives such a blind its last fix, and `import` did not.

**Fix.** `import` does the same.

**Test.** `RealLinksTest.aLogsDoubtAboutACameraLeavesThePositionKnown`.

**Cost.** Such a blind begins up to one position earlier.
