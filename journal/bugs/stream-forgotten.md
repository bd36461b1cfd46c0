# A stream was forgotten at a restart or a lost packet

**Found by** an independent tester (a model).

**How it showed.** A camera streamed over a site that was Clear.

**Cause.** Streams had no state of "not known", and nobody asked for them. One camera's word also ended another's ordered stream.

**Fix.** After a gap, streams are doubt until that camera tells of them or says that it has none. The agent asks.

**Test.** `RecordingStateTest`.

**Cost.** A camera that answers neither question, or a log without the answers, stays in doubt after a gap. Six packets are sent for each asking, not two.
