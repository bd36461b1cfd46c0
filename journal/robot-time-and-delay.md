# A robot's time, and delay that is not loss

**Problem.** Release 0.2.0 stamped events with the system clock, moved a late line to the present, and took 3 s of silence
for the loss of everything. A boot in 1970 and a line 6 s late each gave a false Clear. A clock that was an hour ahead for
3 s stopped all later evidence. A pause of 4 s left nearby sites Unknown for six hours.

## Dating events before the cluster has answered

| option | verdict |
|---|---|
| stamp by the system clock, and add doubt once the error is known | doubt cannot reach back behind later events, and one stamp an hour ahead holds up all that follows |
| wait for the cluster before recording | a robot that boots out of range would lose its events |
| stamp at once, and rewrite the unsent end of the log | the digest, the markers and the backlog would all need an undo |
| **keep lines in the spool on a monotonic clock, and log them at the first pong** | chosen. The log and the links never see a wrong time |

The price is that a reply's `seq` is a forecast until then. The first version put two blinds before the events of a run
that had never heard the cluster, and an existing test of a restart caught the shifted numbers. It is now one.

A monotonic clock alone is not enough, because it stands still while the machine sleeps. So a leap of the system clock makes
lines wait for the next pong too. Welcome has a time, but its round trip includes a signature check, and a link can last for
days. Hence the timed ping. As an optional field of the old frame it failed the test that a frame cut short is malformed, so
it has its own tag.

At first, drift in a long jam and slow round trips were left to the choice of tolerance. Both could give a false Clear, so the
clock now keeps a bound on its error: half a round trip, growing by 50 parts in a million. When the bound reaches the
tolerance in a jam, lines wait, and the next pong's correction is spread over them linearly. Recording doubt instead would
have made every jam of over 83 minutes `lost`, though the drift is then known exactly. The price: waiting lines take about 25
bytes for the log's 10, and a restart in that jam turns them into doubt. A link whose round trips are all too slow cannot
wait, or nothing would ever flow, so it records doubt.

## Several feeds

| option | verdict |
|---|---|
| wait for each client of the socket | a camera script that speaks only when it captures would stop all markers |
| log at once, and let a blind say that it began earlier | breaks the rule that doubt never reaches back |
| **wait only for feeds that have names and numbers, in a queue by time** | chosen. A stuck feed delays the others' Violations by 30 s at most |

## Wrong guesses

- That every silence is a pause. A socket's client that hangs up may have died with actions unreported, so that silence is
  still loss.
- That an `off` always covers a restart. If the disk fails on the robot's return, the last stored event is still the `off`.
  A file that exists from an `off` until a write fails tells the two apart, since a full disk still lets it be deleted. A
  power cut within the one sync after the first event that follows an `off` still lost it, so that event is now answered only
  once it is synced. A robot that acts before that answer breaks its `off`, and no log can show it.

  After 0.3.0 the other side was built and landed (`14a58a5`): any unclean restart during an `off` was doubt, unless the feed had numbers
  or `until` was still ahead. It let the simulation's check be as strict as in 0.2.0, since no spool can tell a battery pulled during the
  `off` from a cut just after the return. It was taken out again within the hour. Every ordinary battery swap of a robot with no numbers
  left the sites near it Unknown for six hours, where the contract says that such an agent "does nothing until its next event" and that
  nothing is lost. An `off` is the robot's promise, like its limits. A robot that cannot await one answer should number its lines.
- That a run which never had the cluster's time leaves only its own actions in doubt. Seed 44 of `RobotFaultsPropertyTest` lost
  a picture there, and the gap in the numbers was dated by the wrong clock too. All of that time is now blind.
- That the quickest of four pongs is good enough. In seed 974 all four had sat out one jam, and a picture was dated 49 s late.
  Round trips that overlap now count as one.
- That a try may count only if it began after the last pong. On a link slower than the pings' 250 ms none ever did, and nothing
  was logged at all. It must begin after the last *counted* one.
- That a line with no time happens when it is read. After the agent itself is stopped for 5 s, a pipe's worth arrives at once.
- That a fix from before `starts` could be the anchor of reach. Limits are not checked before `starts`, so a Clear would have
  rested on a speed that nobody promised. It anchors only doubt.

**Seen** with twelve `agent run` processes on a real cluster of three nodes, four of them under libfaketime. Robots that booted
in 1970, 1.5 s fast or 1,024 weeks ahead, or leapt an hour and back, had their collections dated within 0.15 s of the truth,
and each Violation was complete. A pause of 6 s, a stop of the agent for 5 s, a kill with numbered lines and a kill after
`off` each left the site Clear. A kill without either, and a collection 6 s late, left it Unknown.
