# One terrain report stood for 50 m of ground

- **Found by** an independent tester (a model).
- **Showed.** `specs/stale_terrain_hides_low_picture`.
- **Cause.** The map's spacing was read as flatness.
- **Fix.** A report holds within 5 m of its point.
- **Test.** VehicleTest.
- **Cost.** Most fixes in fast flight have no `agl`, unless the terrain is streamed as often.
- **Options.** Interpolating between reports assumes an even slope.
