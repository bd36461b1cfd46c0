# Each camera is recording, idle or not known

An independent tester (a model) showed six ways in which "recording" as one latch in memory gave a false Clear or a false Violation. One packet may be all that
tells of minutes of video, so doubting only the gap in which a packet was lost is not enough: the state that it may hide lasts.

`Recordings` keeps one state for each component. A start, a lost packet, a silence, a reboot and an unanswered order make it not known, which is doubt until that
camera says.

| choice | other option | why |
|---|---|---|
| The agent asks for the status each second | Stay silent, or ask only in doubt | Many cameras send a status only when asked, and a recording can begin or end with no packet |
| The state is not stored in the spool | Restore it after a restart | The camera may have changed meanwhile, so it would have to be asked anyway |
| Unnamed cameras are always doubt | Doubt until one is heard | Nothing tells of a second camera with a dead link |
| An autopilot's "idle" is believed only if its camera takes no video | Believe it at first and after a stop | ArduPilot always says idle, and starts video unannounced |
| A restart counts as a lost packet, for streams and for an autopilot's video | Store what was heard | That misses what began while the agent was down |
| The first run on a spool takes a camera that tells of no stream to have none | Treat it as a restart | A camera that gives only its capture status would never be Clear |
| "Idle" within 10 s of a start is no word | No word until a stop | A start that failed would be doubt for the rest of the flight |

No real autopilot or camera was run; the packets follow the published definitions.
