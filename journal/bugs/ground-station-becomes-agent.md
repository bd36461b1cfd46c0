# `import` made an agent of the ground station

**Found by** an independent tester (a model).

**How it showed.** One press of the shutter gave `mav-255`, with no position, and every answer was Unknown.

**Cause.** `Tlog` took every system with events.

**Fix.** It takes only vehicles, as the live feed does.

**Test.** `VehicleTest.aGroundStationInALogIsNoAgent`.

**Cost.** None.
