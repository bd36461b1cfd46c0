# Reading users' files

**Problem.** Most mistakes in a mission's files fail towards Clear: a misspelt kind, a skipped feature or a polygon with
its axes swapped leaves a rule that nothing can break. Refusing all that is unusual would refuse published zone files.

**Choice.** Repair only where the result can be shown to cover no less, and say so. Otherwise refuse by name.

- **A ring that crosses itself** has several readings (even-odd, non-zero). The repair takes every face that the ring
  encloses, and the ring itself, and widens them by three units of the seventh decimal so that rounding the new corners
  takes nothing away. A test checks that on random rings only a few units wide.
- **An unknown kind** is an error only if it nearly matches a known one. An agent that collects a kind that nobody
  carries must still reach the `limits` rule, and a small roster may rightly lack one of a rule's kinds; both are
  reported instead.
- **Swapped axes** cannot be seen in a file whose numbers are all below 90. The roster decides: a file more than 5
  degrees from the fleet, and within half a degree of it when swapped, is refused.
- **Traces** are parsed a line at a time, not as one JSON stream, so that one broken line does not hide the next. Only a
  line with fields of its own is parsed a second time, as a tree.

## Files that were read as less than they say

- **Unicode forms.** Rewriting names to NFC in the readers was the first idea. But markers, spools and proofs cover names
  as written, so a stored mission with a decomposed name would no longer match its own files, and the library and the wire
  would still be open. Names are kept, and compared by canonical equivalence. ASCII names never reach the normaliser in the
  rules' comparisons of kinds.
- **A gzip tail.** The JDK's reader drops what follows the last member without a word. Commons Compress refuses it.
- **`1.500`.** The mark is decimal only if the table's coordinates show that it is. A whole number with three decimals is
  always refused.
- **`COLLECT`.** Counting it would guess, and `OFF` may be a lamp. It is refused, which a robot's feed records as doubt.
- **A column called `status`.** 0 is no fix to ArduPilot, a fix to ROS and "under way" to a ship, so `import` asks.
- **A glitch.** A percentile of speeds would call a parked vehicle's one trip a glitch, so the bound is the speed kept up
  over three of five legs. That wrongly flagged one of 142 real aircraft, whose four fixes begin with a repeat. The
  fleet's typical speed now counts too.
- **A stay of 1,024 weeks.** 100,000 windows took 1.2 s and 215 MB, and a million 2.1 s and 760 MB. Steps bound the memory.
  Two attempts to bound the time, by counting records and then facts, still ran past 60 s: both are runs, and the work is
  in proving each window. `check` counts Violation windows, and refuses past two million between two events.
- **Variants.** 187 variants of a roster, tracks, a trace and zones showed one silent misread: a squad in another case,
  or with a full stop, was a new squad. It gets a note, and a kind with such marks is refused.
