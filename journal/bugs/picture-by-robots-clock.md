# A picture's UTC was read on the robot's clock

- **Found by** an independent tester (a model).
- **Showed.** `clients/picture_dated_by_robots_clock`.
- **Cause.** Without `SYSTEM_TIME`, the feed took its own clock for UTC.
- **Fix.** It uses the cluster's time. While that is unknown too, a picture that only its UTC dates is doubt.
- **Test.** VehicleTest.
- **Cost.** That doubt reaches back up to ten minutes.
- **Options.** Dating by arrival would misplace late reports.
