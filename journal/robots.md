# Vouching for MAVLink captures

**Problem.** A skipped capture index shows only at the next capture, which may never come. Positions meanwhile let the
agent sign markers, so a lost capture could leave a window Clear for good.

| option | verdict |
|---|---|
| the count in `CAMERA_CAPTURE_STATUS` | used, but not enough: a camera sends it on request. The 263 s of `ardusub-small.tlog` hold one |
| ask for that count at each window's end | the agent would have to send commands to the vehicle |
| the packet sequence of every component | two of that log's components, neither a camera, show 263 gaps each |
| **the sequence of each component that could report a capture** | chosen. That log's autopilot and camera have no gap in 32,584 and 290 packets |

Events are held until those components have been heard again, because a `blind` cannot be stamped behind a later event.
Holding only at a window's end would delay less, but would date the doubt, and so its reach, up to a second late.

**Seen** with a scripted vehicle over UDP and a real cluster: one dropped camera packet gave a `blind` over its second, and
the healthy stream gave none once both components had been heard. No real camera has been tried.

## What `agent run` cost in 0.2.0

The package's `agent run`, one run each, on a busy shared machine. Bytes include TLS and leave out TCP/IP headers.

| feed | link | resident | CPU | sent; received |
|---|---|---|---|---|
| MAVLink over UDP, 3 positions a second | loopback | 103 MiB | 2% of a core | 1.3; 0.7 kbit/s |
| JSON lines, 20 positions a second for 70 s | the [fault proxy](../docs/internals/swarm.md) at 64 kbit/s, 2% loss and 25 ms each way | 112 MiB | 2% of a core | 2.0; 1.2 kbit/s |

It kept up on the slow link: all 1,400 positions were acknowledged 0.2 s after the last.
