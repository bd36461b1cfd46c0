# A failed picture counted beside a second camera, and a slow report was doubt

- **Found by** an independent tester (a model). No release had either.
- **Showed.** A failure and its retry broke a budget of two. A report that came 3.2 s after its order left a hovering vehicle's site Unknown.
- **Cause.** Both came with an earlier fix. An order did not keep its camera, so no failure could undo it. And any report after the order had been counted was doubt, since it might name another place.
- **Fix.** A failure undoes an order to that camera. One that names no camera becomes doubt. A late report within 1 m and 250 ms of what was counted adds nothing.
- **Test.** `SeveralSendersTest`, seen to fail for both.
- **Cost.** A moving vehicle's late report is still doubt. An autopilot's numbered trigger still counts beside a failure, as it may be a wired camera's.
