# Whole rows were dropped as torn

**Found by** an independent tester (a model): `reports/vehicle_with_shorter_number_is_left_out`, `reports/descent_is_taken_for_torn_rows`.

**How it showed.** Vehicle 7, listed after vehicle 12, was left out, and its trespass was Clear. A drone that sank from 101 m to 98 m had no fix from then on.

**Cause.** A last cell was compared with the last 50 rows of any vehicle, and a row that seemed torn was not remembered. So one wrong guess made all later ones.

**Fix.** `TornRows` compares with the same agent's row before, and remembers every row. A row with all its cells and a line break is never left out. It loses its fix only if its last cell is shorter and puts the agent beyond its reach. An unfinished row whose name or time could be whole is refused by line.

**Test.** `OneChangeOfTracksTest`.

**Cost.** A cut number that is followed by a line break, and moves its agent by less than 30 m a second, is now believed. The old guess caught some from 5 m.

**Options and wrong guesses.** To believe every row that has a line break is simpler, but a logger that restarts writes one after its torn row. Remembering torn rows under the old guess would still have dropped vehicle 7's first row.
