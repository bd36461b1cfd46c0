# Units above a table's header went unread, and a fort was taken for feet

**Found by** an independent tester (a model).

**How it showed.** "Heights in cm" was read as metres, a roster's `ft/s` and `mi` passed, and "Fleet of Ft. Worth" was refused.

**Cause.** A track's title was searched only for feet, the list of units lacked those two, and `Ft.` was always a unit.

**Fix.** Any unit of height but metres is asked about, and the list has them. The fort is still refused.

**Test.** Rows in `OneChangeOfTracksTest` and `OneChangeOfMissionTest`, which failed first.

**What failed.** Passing over `Ft` before a capitalised word read "Ft Above Ground Level" as metres, as another independent tester (a model) showed, so that was undone. The same tester found `hh:mm` taken for millimetres, which is fixed.
