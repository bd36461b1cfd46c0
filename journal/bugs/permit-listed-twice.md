# `permit list` gave a permit at a shared place twice

**Found by** an independent tester (a model): `manual/permit_at_shared_place_is_listed_twice`.

**How it showed.** There was one line for each region that shares the place.

**Cause.** The command asks each region, and its test for equal lines saw the name of the region that had answered.

**Fix.** It joins the lines of one permit, with the holders of all.

**Test.** `RegionalOrdersTest.twoRegionsCountAnOrderOnceAndListAPermitOnce`, which failed first.
