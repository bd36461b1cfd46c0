# Each step of a drain rebuilt the incidents' indexes

**Seen** in a drain of one node in four, with 10,000 agents on two cores a node. All four nodes ran full, and Violations came up to 28 s late. The thread `incidents` took 0.6 cores, and three nodes had 280 to 650 allocation stalls.

**Cause.** Each change of the placement gave the configuration a new mission object with the same content. The incidents keep a rulebook and indexes of owners for each object, and made them again: 270 MB of garbage a second, more than the stripes made.

**Wrong guess.** That the heap was too small. The calm live heap was about 300 of 1,280 MiB.

**Change.** A node keeps its mission object while the content is equal (`Configuration.sharingMission`), so every such cache outlasts a change of the placement. `ControlTest` checks it. The gain was not timed by itself, since the pacing of drains changed in the same hour. With both, the worst wait of that drain on the quiet machine fell from 16.5 s to 0.57.
