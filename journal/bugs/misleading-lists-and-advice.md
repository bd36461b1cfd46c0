# Lists, counts and advice misled

Found by an independent tester (a model): `people/refused_pages_are_not_listed`, `people/other_regions_place_reads_calm`, `people/region_without_zones_is_unknown`, `people/note_forges_anothers_line`, `people/known_stood_down_reads_late`, `manual/to_do_asks_for_record_that_cannot_help` and `manual/added_region_counts_the_others_incident`.

**Cause.** Each took a part for the whole, or an absence for an answer: one node's failures, a confined reader's empty list, a rule with no place in the region, an incident that a split had left behind. Text was cut into lines before it was escaped. Advice ignored what the rule reads.

**Fix.** Nodes pass on their failures with their deliveries. The list refuses another region's names. Such a rule or incident is not counted. Notes are escaped first. A sensor's record is asked for only under rules about actions.

**Test.** `NoteTextTest`, `IncidentWordsTest` and `RegionBoardTest`.

**Cost and options.** A node outside the control group hears of a failure a second later.
