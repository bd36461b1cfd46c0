# `import` merged two drones with the factory's system id

**Found by** an independent tester (a model).

**How it showed.** Two stations' logs of two drones, both system 1, gave one agent and a Clear.

**Cause.** As in [files of one name](same-file-name-merges-robots.md): the name was the id alone.

**Fix.** The same question.

**Test.** `TrackFilesTest.twoAccountsOfOneNameAtOneTimeAreAQuestion`.

**Cost.** Two stations' logs of one drone need `--same-name join`.
