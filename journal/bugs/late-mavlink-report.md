# A camera's late report doubled its picture, or hid it in a jam

- **Found by** an independent tester (a model).
- **Showed.** `late_report_doubles_picture` and `late_report_hides_picture_in_jam`.
- **Cause.** An order became a collect after 2 s, and was then forgotten. A picture's place was believed by the fix at the report's arrival.
- **Fix.** `Shutters` remembers what it has given up, and each stands for one later report. A place also needs a fix on both sides of the picture's own time.
- **Test.** `SeveralSendersTest`.
- **Cost.** Such a picture keeps the order's place, up to 0.5 s from its own.
- **Options.** A longer wait only moves the case.
