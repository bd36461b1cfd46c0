# A camera's answer became a picture that it had not taken

- **Found by** an independent tester (a model).
- **Showed.** `answered_repeat_becomes_picture` and `failed_picture_still_counts`.
- **Cause.** Each accepted order was a fresh sign of a picture, and a report of failure cancelled none.
- **Fix.** An answer is a sign only if its order went unheard. A failure stands for its signs as a picture does.
- **Test.** `SeveralSendersTest`.
- **Cost.** None.
- **Options.** Leaving out all answers would miss the orders of a ground station, which the agent does not hear. A first version let a failure cancel another camera's trigger (`failure_cancels_other_cameras_picture`), so it now cancels nothing on a vehicle with several.
