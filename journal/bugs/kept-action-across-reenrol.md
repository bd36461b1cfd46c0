# An action that was kept across a `reenrol` left its window Clear

- **Found by** an independent tester (a model).
- **Showed.** `sources/reenrol_ignores_kept_collects`.
- **Cause.** A log's events count only from its joining.
- **Fix.** An earlier action of a later log is late doubt, which marks the Clears within its reach. The script also wants them contradicted, and still fails.
- **Test.** `ReplacedLogTest`.
- **Cost.** None.
- **Options.** Counting it could give a false Violation: the old agent may have stored it and died before its answer, and that log may be in another squad or come later.
