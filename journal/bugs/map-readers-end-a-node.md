# Readers of the map ended a node

**Found by.** An independent tester (a model).

**How it showed.** `sizes/map_of_many_geozones_halts_node`: 24 readers of 5,000 circles. `sizes/map_of_nightly_hours_halts_node`: one reader of 20,000 sites with 365 periods.

**Cause.** A page was bounded by its places and not by their size, was built as a tree of corners, and repeated the whole table of hours at each place. Readers had no limit.

**Fix.** A page ends at about 2 MB, and holds its features as text. A long table is given by its count and its ends. A node has at most 32 such readers.

**Test.** `MissionMapTest`.

**Cost.** A large map takes more pages, and the 33rd reader gets 503.

**Options and wrong guesses.** Streaming would bound the heap, but still send hundreds of megabytes. `Hours.inWords` itself must stay whole, since orders compare rules by their words.
