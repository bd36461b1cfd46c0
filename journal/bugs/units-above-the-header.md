# Units above a table's header went unread, and a fort was taken for feet

**Found by** an independent tester (a model).

**How it showed.** "Heights in cm" was read as metres, a roster's `ft/s` and `mi` passed, and "Fleet of Ft. Worth" was refused.

**Cause.** A track's title was searched only for feet, the list of units lacked those two, and `Ft.` was always a unit.

**Fix.** Any unit of height but metres is asked about, the list has them, and `Ft.` before a name is none.

**Test.** Rows in `OneChangeOfTracksTest` and `OneChangeOfMissionTest`, which failed first.
