# A card's rows were misdated, dropped or given to the wrong robot

- **Found by** an independent tester (a model).
- **Showed.** `clients/import_takes_whole_minutes`, `reports/card_row_with_name_in_capitals_is_dropped`, `suspects/card_of_numbered_robots_counts_all_rows`, `reports/card_heights_are_dropped`.
- **Cause.** The reader judged seconds by the values, passed over other names, took no number for a name, and copied only time and place.
- **Fix.** It refuses a time with no seconds and an unknown name by line, asks about a column that may number robots, and keeps heights.
- **Test.** SensorFilesTest.
- **Cost.** A fleet with numbers for names may need `--column agent=none`.
- **Options.** Folding case would guess, as two robots may differ by it.
