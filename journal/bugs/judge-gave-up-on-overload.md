# The judge called verdicts stuck that were still settling

**Found by** an independent tester (a model), who repeated the overload run of seed 4645.

**How it showed.** `bench` reported thousands of `STUCK` verdicts. All had settled 61 s after the last acknowledgement.

**Cause.** It took its final verdicts after 30 s, though promise 5 lets overload delay them.

**Fix.** After overload it waits for as long as the open time falls to a new low at least every 30 s (`SettlingWatch`). Every other run keeps the flat 30 s.

**Test.** `SettlingWatchTest`. The overload run was not repeated.

**Options.** A longer flat wait only moves the load at which it fails. Waiting while anything changes could wait for ever, since windows come and go beside a stuck one.
