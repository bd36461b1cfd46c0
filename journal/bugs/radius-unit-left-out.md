# A radius of 2 km was read as 2 m, though the file named the unit

**Found by** an independent tester (a model).

**How it showed.** `radius_unit_is_left_out`: with "km" in the collection's `units`, or a feature's `length_unit`, a trespass was Clear.

**Cause.** `ForeignMembers` asked about a left-over unit only beside heights or an `extent`.

**Fix.** A `radius` counts too, so the file is refused with the key's name.

**Test.** `RuleTermsFilesTest.aUnitThatMayBeThatOfARadiusIsNotLeftOut`.

**Cost.** Such a file must give the unit with each radius, and drop or `ignore` the key.

**Options.** Obeying the key would be a guess, since it may be the unit of something else.
