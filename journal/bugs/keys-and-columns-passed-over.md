# Keys and columns that change a verdict were passed over

**Found by** an independent tester (a model): `reports/permit_columns_are_ignored_in_silence`, `reports/lone_applicability_is_ignored`, `specs/geozone_files_validity_is_ignored`.

**How it showed.** A permit whose row said `revoked` excused a trespass. Zones that had ended gave Violations.

**Cause.** Each reader took the names that it knew, and only some looked at the rest.

**Fix.** `Leftovers` and `CsvTable.leftOver` give each reader what it has not used. Permits, layers, circles and periods refuse all of that. GeoJSON and rosters allow any name, so they refuse a near name, a unit, heights, hours or a zone's status, at any depth, and report the rest.

**Test.** `OneChangeOfMissionTest`, which misspells every key and adds one to every object.

**Cost.** Files that 0.6.0 misread are refused, with the `ignore` key or `note:` heading that lets them in.

**Options and wrong guesses.** Obeying a file's `validTo` would turn every zone Clear on the day that its edition ends, though most go on in the next. Ignoring it gives false Violations, so it is a question. To refuse every unknown property would stop each real file. A status under a name or in a language that `ForeignMembers` lacks still gets only a note.
