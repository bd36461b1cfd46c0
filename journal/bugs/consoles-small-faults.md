# The console's small faults

**Found by** an independent tester (a model), in Chromium. Each has a test in `ConsoleTruthTest` that failed first.

| fault | fix |
|---|---|
| A viewer got forms for orders, and a named person a box for a name | `/v1/time`, which the page reads before it draws, says what the caller is. `/v1/access` would have let the forms flash |
| A jammed robot was "connected" | After 8 s without a word its link is "open, but silent". Closing it sooner would cost a handshake after each short jam |
| Playback ignored the chosen time | It opens there. The test reads the clock, since the slider counts from a period that moves with it |
| A refusal named `--unheard` | The form puts its own labels in |
| The address of no region had no way back | The notice links to all regions |
