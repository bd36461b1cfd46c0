# Each sign of one picture was a collect

- **Found by** an independent tester (a model).
- **Showed.** `specs/px4_picture_counts_twice`, `specs/repeated_order_becomes_picture`, and ArduPilot's answer to a station's order.
- **Cause.** Orders, answers, triggers and reports were joined only within 100 ms, and only in some orders.
- **Fix.** `Shutters` holds the lesser signs for 2 s and lets a report stand for them. PX4's `CameraFeedback.cpp` copies the trigger's time, and its command sender raises `confirmation` on each repeat.
- **Test.** VehicleTest.
- **Cost.** An unreported picture within 0.5 s of a reported one is not counted apart.
- **Options.** Pairing by number cannot cover answers, which have none.
