# A Clear that a fix from before the mission contradicted had no `limits` record

**Found by** an independent tester (a model).

**How it showed.** A jammed agent's last fix before `starts` lay in a cell far from its roster position. It proved a stay, the Clear was marked, and
no record named the agent or the events.

**Cause.** An early fix breaks no limit, so the contradiction waited for a breach for ever.

**Fix.** The fold reports such a fix, and the shard shows it as a breach of `speed` in the first window only if it contradicts a Clear. A roll-up is
marked `contradicted` by any breach that contradicts one.

**Test.** `ExplanationTest.orIsAFixFromBeforeTheMissionThatTheRosterDenies`, seen to fail, and `anAgentThatIsDrivenToItsStartBreaksNoLimit`.

**Cost.** The agent's own log does not prove that `limits` record, since it rests on the Clear.

**Options and wrong guesses.** Calling every such fix a breach would convict robots that are driven to their start.
