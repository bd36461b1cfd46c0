# Two cameras on one autopilot were never Clear

- **Found by** an independent tester (a model).
- **Showed.** `specs/two_wired_cameras_are_never_clear`.
- **Cause.** Their two totals were read as one that is reset and jumps each second.
- **Fix.** `WiredTotals` follows each by its place in the round of answers, and adds up their rises.
- **Test.** `SeveralSendersTest`, which also shows that either camera's unreported picture is doubt.
- **Cost.** None.
- **Options.** The script sets `camera_device_id`, but the ArduPilot sources that were read do not. A first version dated the second camera's lost picture between the two answers of one round.
