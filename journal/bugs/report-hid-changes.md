# A signed report hid a raised limit, and time that nobody watched

An independent tester (a model) kept two drones in a cell of "at most 1", and raised the limit to 2. The page went from Violation to Clear, and showed neither limit nor
order. Time without the rule had no row and no total, and a permit given after a breach stood beside the whole Violation. The page was made from verdict records alone, and joined like ones.

Now both kinds of report cut each place's time by the mission's own history (`PlaceTimeline`), and lay the verdicts over that.

## Finding the orders

What changed, and when, is in the mission. Who ordered it and why is only in the audit log, whose entries are text. Three ways to join them were weighed.

| way | why not |
|---|---|
| store the changed items in each entry | a new format, and no help for any order before the upgrade |
| match by the mission's version number | a place's end has no version, and each region numbers its own |
| list every order of the period | their reasons tell one client about another |

So a change is matched by the time from which it applies and by its line in the entry (`AuditIndex`). The log keeps 40 lines of an order, so an abridged entry of that time is taken if no
other names the change. A plan is carried out by the cluster, and is credited to the order that made it. The change itself is listed even if no entry is found.

## Smaller choices

- Rows are cut at a permit's very millisecond, and not at a window's edge. Otherwise a permit would again stand beside time that it does not cover.
- A reason is free text, and one order may change many clients' places. Known names are taken out of it. Leaving reasons out would have hidden what an auditor most wants to know.
  An independent tester (a model) found names left in. A region's reader knows no other region's names, so for a plain report a node now takes those out (`withhold`).
  Permit numbers such as 2027/0412 had been spared as numbers, and names in Chinese text as parts of longer words.
- The page used to be written as the verdicts came. A place's versions can be in different shards, so a gap is known only at the end, and the node now holds the joined rows until then.
- The plain report called time before a place was added `not_begun`. That is now `not_in_force`.
- A blocker was listed twice because one range was missing for two causes, and the cell shows no causes.
