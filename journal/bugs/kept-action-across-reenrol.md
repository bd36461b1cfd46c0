# An action that was kept across a `reenrol` left its window Clear

- **Found by** an independent tester (a model).
- **Showed.** `sources/reenrol_ignores_kept_collects`.
- **Cause.** A log's events count only from its joining.
- **Fix.** An earlier action of a later log is late doubt, which marks the Clears within its reach. A collect from after the old log's end also counts for `collection` rules (`InheritedCollects`), where a repeat changes nothing.
- **Test.** `ReplacedLogTest`. The script then gave a contradicted Clear on real processes.
- **Cost.** None.
- **Left as doubt.** An action for a budget: the old agent may have stored it and died before its answer, and that log may come later, so counting it could give a false Violation. Also a collect whose squad, tags or sensor range differ between the two logs' rows, or at a place that is added afterwards.

## The attempt for budgets

`InheritedCollects` was made to count kept emissions too. Of the 11 cases of `ReplacedLogTest`, the open one then passed, and `anEmissionThatBothLogsHaveCountsOnce` failed: one emission of 99 in both logs gave a false Violation. It was undone, as that is worse than a Clear in question.
A right fix must know one action in two logs, in either order of arrival. Facts name a log and a number, so that needs a new identity in them, and a new format.
