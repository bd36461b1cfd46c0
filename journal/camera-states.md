# Each camera is recording, idle or not known

An independent tester (a model) showed six ways in which "recording" as one latch in memory gave a false Clear or a false Violation. One packet may be all that
tells of minutes of video, so doubting only the gap in which a packet was lost is not enough: the state that it may hide lasts.

`Recordings` keeps one state for each component. A start, a lost packet, a silence, a reboot and an unanswered order make it not known, which is doubt until that
camera says.

| choice | other option | why |
|---|---|---|
| The agent asks for the status | Stay silent, as before | Many cameras send a status only when asked, so one lost packet would be Unknown for the rest of the flight |
| The state is not stored in the spool | Restore it after a restart | The camera may have changed meanwhile, so it would have to be asked anyway |
| Unnamed cameras are always doubt | Doubt until one is heard | Nothing tells of a second camera with a dead link |
| An autopilot's "idle" ends only a doubt that it did not raise itself | Never believe it | ArduPilot always says idle, but then `--camera 1` could never be Clear |
| A restart counts as a lost packet, for streams and for an autopilot's video | Store what was heard | That misses what began while the agent was down |
| The first run on a spool believes "idle" | Treat it as a restart | A healthy ArduPilot sends the same packets, and would have no Clear until somebody ordered a stop |
| "Idle" within 10 s of a start is no word | No word until a stop | A start that failed would be doubt for the rest of the flight |

Still open: what began before the first run on a spool, if ArduPilot records it or its camera answers no question about streams; and a camera that takes over 10 s to roll.
No real autopilot or camera was run; the packets follow the published definitions.
