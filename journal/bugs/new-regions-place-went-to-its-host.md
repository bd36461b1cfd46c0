# A new region's place belonged to its host

**Found by** an independent tester (a model).

**How it showed.** One order added the east's first robot and a site of the east. The admin of the hosting north could read and remove the site, and the east's could not
(`added_place_goes_to_its_host`).

**Cause.** A slice took a place of an unknown region for foreign, so `MissionDivision` wrote the home's name in its stead. Rights go by that name.

**Fix.** The place keeps its region. The slice counts the regions of the same change's roster as its own, and still refuses a place of a region that it does not know.

**Test.** `NewRegionsPlaceTest`.

**Cost.** A home that still runs 0.6.0 should refuse such an order (read, not run); add the robot first. A place that was stored under its host's name keeps it, until it is removed and added again.
