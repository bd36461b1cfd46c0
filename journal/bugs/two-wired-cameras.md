# Two cameras on one autopilot were never Clear

- **Found by** an independent tester (a model).
- **Showed.** `specs/two_wired_cameras_are_never_clear`.
- **Cause.** Their two totals were read as one that is reset and jumps each second.
- **Fix.** `WiredTotals` follows each by its place in the round of answers, and adds up their rises.
- **Test.** `SeveralSendersTest`, which also shows that either camera's unreported picture is doubt.
- **Cost.** None.
- **Options.** The script sets `camera_device_id`, but the ArduPilot sources that were read do not. A first version dated the second camera's lost picture between the two answers of one round.

## Later: the idle camera's old picture was taken anew

- **Cause.** With each picture, ArduPilot sends every camera's last `CAMERA_FEEDBACK`. A stated time of over ten minutes ago was dropped, and the old place kept.
- **Fix.** A camera's first report is left out if it is dated before the first packet and the vehicle is elsewhere. With an old time at the present place it is doubt.
  Reading that source showed two more forms: a camera that has never fired reports zeros, and a repeat was forgotten after 1,024 other pictures.
- **Options.** The old time alone is no proof. A station's clock can be hours off, and with a feedback pin ArduPilot's time wraps after 71 minutes. Dropping by time would then lose every picture.
