# When a Violation is news

In 0.4.0 each path into an incident decided for itself whether to alert again, and three forgot. Now an incident keeps what it
covers (`Covered`): its windows, for each limit or place, and its agents. A record is compared with that, in whatever order it comes.

| a record has | result |
|---|---|
| nothing new | nothing |
| the next window of a firing breach, with some of the same agents | nothing, unless it has a new agent or a whole new collection, which no note covers |
| a window apart from the others, only new agents, or anything new for a resolved breach | a new episode, which pages |
| another limit | the same |
| another window of a limit, or another marked Clear | no note covers it, so it pages if one had closed the incident |

Options that were weighed:

- **Page for every new event.** A site that is being filmed would page in every window for hours.
- **Page a return only after a note.** It spares a flickering edge, but a receiver that pages once for each id would miss a second
  breach hours later. We chose the pages.
- **End the earlier episode when the next fires.** Among Unknown windows that would read as recovery, so it fires on.

A book that 0.4.0 saved has no such record, and a node that kept it would differ from one that was rebuilt. So it is made again from
the feed. Closed incidents that the old release had paged are not paged again under their new episode numbers.
