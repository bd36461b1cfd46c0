# An end of the mission that was put off in a jam left Unknowns

- **Found by** an independent tester (a model).
- **Showed.** `sources/end_put_off_in_jam_stays_unknown`.
- **Cause.** From the end that it knew, the agent wrote no repeated fix and no `recovered`.
- **Fix.** Only a retirement stops those.
- **Test.** `RetiredRobotTest`.
- **Cost.** An idle robot logs a fix a second after the end, as a moving one did.
- **Options.** Keeping the spans for later would not bring back the fixes.
