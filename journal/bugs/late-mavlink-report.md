# A camera's late report doubled its picture, or hid it in a jam

- **Found by** an independent tester (a model).
- **Showed.** `late_report_doubles_picture` and `late_report_hides_picture_in_jam`.
- **Cause.** An order became a collect after 2 s, and was then forgotten. A picture's place was believed by the fix at the report's arrival.
- **Fix.** `Shutters` remembers what it has given up, and each stands for one later report. A place also needs a fix on both sides of the picture's own time.
- **Test.** `SeveralSendersTest`.
- **Cost.** A sign now waits 3 s. A picture that is reported later keeps the order's place, and its own is doubt.
- **Options.** A first version had no such doubt, and gave a false Clear (`late_report_loses_its_place`).
