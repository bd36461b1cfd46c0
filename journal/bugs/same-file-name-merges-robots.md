# `import` merged robots whose files have one name

**Found by** an independent tester (a model).

**How it showed.** Four drones' `track.csv` became one agent, and their crowded cell was Clear.

**Cause.** `Tracks.addAll` joined equal names across files.

**Fix.** `TrackFiles` asks when two files give different events under one name for the same time. `--same-name join` or `split` answers.
Files that follow or repeat each other are joined, with a note.

**Test.** `TrackFilesTest`.

**Cost.** An import of one robot from two overlapping sources needs `--same-name join`.

**Options and wrong guesses.** Telling the robots apart by distance fails: they were 6 m apart, as two receivers of one robot can be.
Splitting without asking would count one robot twice in a cell. Asking only about guessed names would miss a `device` column that holds a
model's name.
