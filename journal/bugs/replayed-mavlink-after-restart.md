# A restarted agent believed signed packets that it had already had

- **Found by** an independent tester (a model).
- **Showed.** `suspects/known_replayed_mavlink_reads_clear` (K108).
- **Cause.** The last timestamps were only in memory. With `--link-delay`, no TIMESYNC shows a replay.
- **Fix.** With a key and that option, `HeardStamps` stores them each second and at a stop.
- **Test.** `LinkTest`.
- **Cost.** One small synced write a second. A vehicle whose timestamps begin anew is shut out until the file is deleted, as the agent then says.
- **Options.** Comparing stamps with the clock would also refuse packets that the agent never heard, but PX4's are no time.

## Packets that no run has heard

Those still passed. With a key and a stated delay, `ReplayCheck` now wants the time of day from the sender of positions, within 2 s and at least every 5 s.
By their sources, ArduPilot sets its signatures from GPS, and PX4 puts its receiver's time in `GPS_RAW_INT`. `SYSTEM_TIME` serves too.

- **Test.** `LinkTest.signedPacketsThatWereNeverHeardGiveNoFixLater`, which was an expected failure.
- **Cost.** Such a link is blind while the vehicle gives none of the three. The agent says so.
- **What failed.** At first a robot's wrong clock judged until the first pong, which left an honest start in a jam Unknown. Frames that disagree with it now wait in memory for the cluster's time, up to 60,000 (`MavlinkFeedTest`).
- **A recording that is just as old as that clock is slow** still passed, as an independent tester (a model) showed. If the cluster's time finds the clock wrong by over 2 s, all that it has judged is now `blind` (`MavlinkFeedTest`). On real processes the replay was Unknown throughout, and two honest vehicles with wrong clocks Clear. That doubt can come just after the jam's markers, and then marks their Clears.

## What another tester (a model) found in those fixes

| how it showed | cause | outcome |
|---|---|---|
| An honest jam was Unknown, since a companion computer signed by the robot's wrong clock | Any component's agreement ended the wait for the cluster's time | Only a sender of positions ends it. The tester's script then passed twice, and failed once beside a second cluster on the same three cores |
| A recording was believed for 5 s after the pong that showed it up | What the wrong clock had passed still held | A correction of over 2 s drops it. The script then passed |
| After a restart before the first pong, an honest first run is Unknown and a recording's is Clear | The waiting frames, and that the robot's clock has judged, are only in memory | The recording is fixed, as below. The honest run still loses the frames that waited |

`MavlinkFeedTest` has all three. The first two were seen to fail before their fixes.

## The robot's clock, across a restart (0.8.0)

Doubting at every stop before a pong would have cost the Clears of honest robots with right clocks. Instead the feed tells the agent before that clock judges a frame, and the agent puts the clock's reading among the lines
that wait (`Waiting.OwnClock`). The first pong of any run then dates that entry like a line. If the reading was over 2 s wrong, or a reboot leaves it undated, a `blind` enters the log ahead of the frames, and so ahead of their markers.
The feed keeps its own `blind` as well, since it goes on by the robot's clock while a long backlog is being dated. `OwnClockTest` has the cases.
