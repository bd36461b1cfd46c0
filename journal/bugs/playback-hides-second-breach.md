# Playback hid the second of two joined breaches

**Found by** an independent tester (a model), in Chromium.

**Cause.** All of an agent's like pieces were one row, however far apart.

**Fix.** A new row begins after a Violation has ended, or after a minute's pause. The first alone misses two breaches in neighbouring long windows.

**Test.** `ConsoleTruthTest`. It failed before the fix. [Two breaches in one window](playback-shows-one-breach-of-a-window.md) needed another.
