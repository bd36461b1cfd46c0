# A greeting that borrowed an answered number lost its `concerns` and `records_first`

**Found by** an independent tester (a model).

**How it showed.** `repeated_greeting_keeps_old_concerns` and `repeated_greeting_keeps_records_first`.

**Cause.** It was taken for a repeat, and dropped whole.

**Fix.** One that describes its source anew is taken, under the source's latest number.

**Test.** `SocketLinesTest`.

**Cost.** None.

**Options.** Taking every such greeting would make each resend after a reboot look like a kept line of an unknown clock.
