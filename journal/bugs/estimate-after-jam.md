# A drifted estimate counted as a fix

- **Found by** an independent tester (a model).
- **Showed.** `specs/estimate_after_jam_hides_trespass`.
- **Cause.** Any fix of a receiver vouched for the autopilot's estimate.
- **Fix.** `ReceiverFix` vouches only while its own place agrees.
- **Test.** VehicleTest.
- **Cost.** No fix while the two differ by over 5 m and 0.4 s of flight.
- **Options.** A fixed wait after a jam would guess at each autopilot's settings.

## Later: heights, and the distance to a leg

- **Showed.** An estimate 40 m under its receiver's height was believed. `agl` ignored `TERRAIN_REPORT.current_height`. At 20 m/s and one position a second, a receiver 22 m to the side still vouched.
- **Cause.** Only places were compared. The distance to a leg was taken as that to its nearer end, less half its length, which is far too little beside it.
- **Fix.** `StatedHeight` holds the estimate against the receiver's height, and against the terrain's plus `current_height`. Where they differ by over 5 m the height is left out, and the user is told. The distance is the true one.
- **Options.** Believing `current_height` would keep `agl` for older ArduPilot. Its source takes the ground at home as the vehicle's height there, which is wrong after a start from a roof. Nothing shows which of the two is right.
- **Cost.** Such a vehicle is Unknown under a rule with heights above the ground.
