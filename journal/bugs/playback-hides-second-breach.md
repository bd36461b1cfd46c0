# Playback hid the second of two joined breaches

**Found by** an independent tester (a model), in Chromium.

**Cause.** All of an agent's like pieces were one row, however far apart.

**Fix.** A new row begins after a Violation has ended, or after a minute's pause. The first alone misses two breaches in neighbouring long windows.

**Test.** `ConsoleTruthTest`. Its first form had both breaches in one window, whose verdict names only one proof, so no console could pass it. With a window for each it failed before the fix.
