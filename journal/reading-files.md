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
