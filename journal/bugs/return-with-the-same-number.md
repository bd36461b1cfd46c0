# A program that died and returned with the same number vouched for that time

- **Found by** an independent tester (a model), as K126.
- **Showed.** A client of one's own hung up for 12 s, and that time was Clear.
- **Cause.** The agent went only by numbers, and took it on trust that every client skips one after a crash.
- **Fix.** A client now promises that with `shows_crashes`, as ours do. Without it, a return to the same run of the agent is doubt since the source's last word, which `recovered` can lift. A source that records first, has ended, is in an `off` or was told to retry has none.
- **Test.** `SocketLinesTest.aProgramThatReturnsWithTheSameNumberLeavesDoubtUntilItRecovers`.
- **Cost.** A program with a client of 0.6.0 that is restarted cleanly, outside an `off`, is in doubt for that time until its client is upgraded.
- **Options.** Doubt for every connection would also cover a death that the agent did not see. But each restart of an agent would then cost every client of 0.6.0 a lookback, and so would the upgrade itself.

In 0.7.0 a return to a new run of the agent was still a false Clear. Since 0.8.0 [the source now says what it does and who it is](../sources-show-intent-and-identity.md), and the cost above is by design.
