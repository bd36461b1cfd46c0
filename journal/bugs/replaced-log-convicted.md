# An agent that ran on after `agent reenrol` got a `limits` Violation

- **Found by** a reading of the code.
- **How it showed.** In a unit test, a position in the old log after the order was a Violation, though the robot was still in service.
- **Cause.** The order ends the old log as `agent lose` does, which states that the robot does nothing more.
- **Fix.** While a later log of that name is in service, such an event is treated like a late record: it counts, marks the Clears that it breaks, and breaks no limit. Having the agent refuse its lines was rejected, since it would lose actions.
- **Test.** `ReplacedLogTest`.
- **Cost.** A second machine that runs on the old key pages nobody until it breaks a Clear or a rule.
