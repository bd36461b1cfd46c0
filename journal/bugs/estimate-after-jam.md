# A drifted estimate counted as a fix

- **Found by** an independent tester (a model).
- **Showed.** `specs/estimate_after_jam_hides_trespass`.
- **Cause.** Any fix of a receiver vouched for the autopilot's estimate.
- **Fix.** `ReceiverFix` vouches only while its own place agrees.
- **Test.** VehicleTest.
- **Cost.** No fix while the two differ by over 5 m and 0.4 s of flight.
- **Options.** A fixed wait after a jam would guess at each autopilot's settings.
