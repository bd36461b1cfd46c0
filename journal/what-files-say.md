# One rule for what a file says about its numbers

**Problem.** An independent tester (a model) showed six false verdicts of one kind. A heading said `(W)`, a column said `GCJ02`, a title said `Datum: Tokyo`, a heading said `GPSTime`,
a property was called `lower_limit_altitude`. Each was listed as "left out". Five classes each had a list of whole headings, and each looked in one part of a file:
the time's heading but not the title, keys but not values, places but not tracks.

**Options.**

| option | why not, or why |
|---|---|
| Add the six names to those lists | Three rounds on time zones had done that, and each missed the next spelling |
| Refuse every column that is not known | The Liverpool buses have eight such columns, and the Swiss zones a dozen properties. People would learn to ignore them all |
| One vocabulary of topics, held against everything that was not obeyed | Chosen |

**Design.** `Topic` has the words. `Words` splits any name or value, so that case, punctuation and joined words do not matter. A reader obeys what it can and says which topics are still open.
`TableQuestions` and `ForeignMembers` then hold every heading, title, cell and nested property against those. One answer fits all: `--ignore NAME`, or `ignore: [NAME]`.
Under a name such as `datum` the default is turned round: any value asks, unless it says what the reader assumes. The walkers of `StatedBounds`, and the lists of `ForeignMembers`, `Leftovers` and `TrackTimes`, are gone.
`FixColumn` and `HemisphereColumn` keep their headings, since those say how to obey a column.

Time zones are in `ZoneWords`: each name, abbreviation or offset is a set of readings, and the zone in use must fit each set in each row. So `Time UTC (site Europe/Berlin)` now needs `time=HEADING:UTC`.
Two exceptions keep ordinary files free of questions. A column of zones beside a heading with its own zone tells the local one. `GMT/BST` is one set.

**Wrong guesses.**

- That a datum's name means a datum in any cell. A million random ids spelt `ed50`. Ids are now passed over.
- That "above take-off" in any cell is about the heights. A drone's log says it in a message about its way home. Only short values count for such topics.
- That a table's direction settles the order of rows with one time. A spreadsheet that sorts by time leaves those as they were. So the places must bear the direction out, or `import` asks for `--row-order`.
- That "under four rows" can always be asked about. A camera's card often has two pictures. There the user's `--from` and `--until` bear the numbers out.
- "Datum" is German for a date, `crs` is a ship's course, `lbs` are pounds, and the Swiss `region` is a canton.

**Checked.** Eleven tables typed after common exports, and all real files at hand, give the same trace or the same refusal as 0.7.0.

**A second reading.** An independent tester (a model) read about 100 tables and 1,500 properties with both this and 0.7.0.

- Any `S` or `W` among a heading's words had turned the sign, with only a note: `Drone's latitude`, `Lat (south is negative)`, `lon_w84`. A clue that is good enough for a question is not good enough to act on.
  Now a heading is obeyed only if it says nothing but the side.
- An `accuracy` that was no bare number, such as `450 m`, or an iPhone's -1, was a fix. Whole metres under `hAcc` were millimetres. A `type` of `IP67 rover` was a position by IP address.
- Any date in a title had excused its `Datum: Tokyo`. Keys in one word, such as `EXPIRYDATE`, had lost the question that 0.7.0 asked.
- Ids such as `msg_v6ZI9mEEHFo0gpst` spelt three topics in a million rows, and cost 25 s. A column with 1,000 different one-word values is now taken for ids. The price: a later one-word status in such a column is not seen.
- Over half of the time of both releases went into looking for hemispheres, with two passes over the table for each column. There is now one for each axis. A million rows with a UUID in each take 34 s of CPU, against 53 s before and 47 s in 0.7.0 (one run each, on a busy machine).

**What stays.** The words are English, with a few others. A file that says nothing, or says it in other words, is read as before, and its unused names are listed.
