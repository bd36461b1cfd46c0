# A permit for an agent covered the squad of that name

**Found by** an independent tester (a model): `reports/permit_for_agent_covers_squad_of_that_name`, `reports/name_with_space_gets_no_permit`, `sizes/place_with_trailing_space_gets_no_permit`.

**How it showed.** A permit for robot `2` excused robot 3, of squad `2`. No permit could name `Team A`, or a place whose name ends in a space.

**Cause.** A permit held bare words, and matched each against both kinds of name. Its table's cells are stripped.

**Fix.** `PermitHolders` counts the meanings of a name. Files and orders that give one a second meaning are refused, and `agent:2` or `squad:2` says which. A name with spaces stands alone or in single quotes. Places are looked up as a cell would hold them.

**Test.** `OneChangeOfMissionTest`, `PermitNamesOrderTest`.

**Cost.** The new names wait for `cluster finalize`. A stored permit with two meanings keeps both until it is ended.

**Options and wrong guesses.** To store every name with its kind would change each mission's digest. Orders travel as files with a part of the roster, so a stored name with two meanings is written under `unlisted`; else its place could never be changed again. A new name is always written under `agents` too, where a node of 0.6.0 refuses it.
