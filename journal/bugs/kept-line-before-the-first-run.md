# A line that was kept while the clock was set, before the agent's first run, counted at a wrong time

**Found by** the agent's property test, and shown by an independent tester (a model).

**How it showed.** `suspects/known_kept_line_counts_at_wrong_time`.

**Cause.** With no `clock_set`, it looks like an honest late line, and was believed.

**Fix.** A new source's first lines are doubt if they are dated before the agent's start and have no `clock_set`.

**Test.** `KeptLinesTest`. `StoryCheck` has lost its excuse for misdated lines; a confirmed line of this kind may now be stood for by a `blind`.

**Cost.** Numbered input from the past must say `clock_set: 0`, as that of `BackDatedDayTest` and one case of `SourcesTest` now does. The Python and C clients always did.

**Options.** The kernel can sometimes show that the clock was never set, but not on a robot with a time daemon, and not for an earlier boot. Unnumbered lines are not kept for sending again, and are still believed.
