# ArduPilot filmed with no packet to tell of it

**Found by** a reading of the code, and of ArduPilot's.

**How it showed.** A recording from before the agent's first run, or one that a switch started after a stop, left neither a collect nor doubt.

**Cause.** An autopilot's "idle" was believed at first and after a stop. ArduPilot's `AP_Camera_Backend` always sends 0 as the video status, and starts video
on arming (`RecordWhileArmed`); `RC_Channel` starts it by a switch. Neither sends a packet.

**Fix.** An autopilot's camera is in doubt until `CAMERA_INFORMATION` says that it takes no video, or the autopilot shows that it reports recordings.

**Test.** `UnannouncedStateTest`.

**Cost.** A camera that takes video and is wired to ArduPilot gives no Clear near the vehicle. Its packets are the same whether it films or not.

**Not done.** Following arming, switches and mission items would need the vehicle's parameters, and would miss scripts. An ArduPilot that is too old to
give `CAMERA_INFORMATION` cannot be told from one that only trips a shutter.
