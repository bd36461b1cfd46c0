# A restarted agent believed signed packets that it had already had

- **Found by** an independent tester (a model).
- **Showed.** `suspects/known_replayed_mavlink_reads_clear` (K108).
- **Cause.** The last timestamps were only in memory. With `--link-delay`, no TIMESYNC shows a replay.
- **Fix.** With a key and that option, `HeardStamps` stores them each second and at a stop.
- **Test.** `LinkTest`.
- **Cost.** One small synced write a second. A vehicle whose timestamps begin anew is shut out until the file is deleted, as the agent then says.
- **Options.** Comparing stamps with the clock would also refuse packets that the agent never heard, but PX4's are no time.
