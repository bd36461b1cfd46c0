# One stream's stop ended the doubt of another

**Found by** an independent tester (a model).

**How it showed.** A camera streamed over a site that was Clear, after it had stopped its other stream, or had said "not running" just after a start. A stream that
had been reported and was then stopped stayed doubt for ever.

**Cause.** An answer to an order names no stream, and the agent did not ask.

**Fix.** It asks for every stream's status each second, as [for recordings](camera-rolls-late.md).

**Test.** `UnannouncedStateTest`.

**Cost.** The questions. In an imported log nobody asks, so one stop there still ends every stream that has no status of its own.
