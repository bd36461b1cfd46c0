# A vehicle that streamed no GPS status was believed without a fix

**Found by** a reading of the code.

**How it showed.** Its estimate was recorded as a fix for the whole flight.

**Cause.** The receiver's state was known only if somebody had set that stream's rate.

**Fix.** The agent asks for `GPS_RAW_INT`, which ArduPilot gives on request. If the first answer is no fix, all before it is doubt.

**Test.** `UnannouncedStateTest`.

**Cost.** One packet a second. A vehicle with no receiver that answers with no fix now has none, as it already had if it streamed that message.

**Not done.** One that never answers is still believed: it may have no receiver, and could otherwise never be Clear.
