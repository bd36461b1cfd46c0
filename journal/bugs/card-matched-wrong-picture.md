# An import took a lost picture for a logged one

- **Found by** an independent tester (a model).
- **Showed.** `card_adds_wrong_picture` and `card_loses_picture_at_its_edge`: false Clears, caused by the fix that stopped matching by place.
- **Cause.** Each row took the earliest logged collect within 0.75 s, so a quick series shifted by one.
- **Fix.** `Alignment` pairs both lists in order, by time and place. A logged collect at the files' edge need have no row: it is the same within 100 ms, and otherwise the import asks for more rows.
- **Test.** `SensorRecordTest`, and the seeded stories with cards in `WholeAgentPropertyTest`.
- **Cost.** One more refusal.
- **Options.** Nearest first fails for a card whose clock is off by over half the period. Taking a row at the edge for new if it is elsewhere doubled one whose receiver differed (`card_doubles_picture_at_its_edge`).
