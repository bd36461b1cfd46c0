# An unknown unit, or a thousands point, was passed over

**Found by** an independent tester (a model). Release 0.6.0 has it.

**How it showed.** `heights: {to: 1.500ft}` was 0.46 m. `Höhe (Fuß)` and `agl_dm` were metres, and radians were degrees. A permit `--to 10012027120000` lasted until 2287.

**Cause.** Heights lacked the check for two readings that a radius has. A heading with no known unit counted as one with none.

**Fix.** Brackets in a height's heading now hold a unit, known or not, so a list of languages is not needed. An export writes a fourth decimal, so that it loads again.

**Test.** `SavedTracksTest`, `OneChangeOfMissionTest`.
