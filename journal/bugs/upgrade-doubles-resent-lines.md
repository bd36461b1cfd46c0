# After an upgrade, lines that were sent again could still count twice

- **Found by** an independent tester (a model).
- **How it showed.** Emissions of 55 broke a budget of 100: after a second restart, with a fast clock, or after the feed's `end`.
- **Cause.** What 0.4.0 knew of a feed was used only until the feed's next line, and 0.4.0 forgets a feed that has ended.
- **Fix.** Each feed's last number and time from then are kept, and so is the log's end. An unknown feed's action from before that end is doubt. Lines that 0.4.0 left waiting are remembered too.
- **Test.** `ResentLinesTest.linesThatWereNotKeptAreKnownAfterNewerOnesAndAnotherRestart`. The feed that had ended was seen only with the tester's script, and the waiting lines have no test.
- **Cost.** A new feed's action from before the upgrade is doubt, not a late record.
