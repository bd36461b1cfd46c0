# `1M` was read as one minute

**Found by** an independent tester (a model).

**How it showed.** `retention 1M` deleted evidence after a minute, and `within: 6M` gave a false Clear.

**Cause.** `Durations.parse` and `Times.parse` put their text in lower case.

**Fix.** A lone capital `M` is refused, with what to write instead. Retention also refuses `1.000d`, which is a thousand days in much of
Europe.

**Test.** `DurationsTest`, `RelativeTimesTest`, `OrderInputTest`.

**Cost.** `5M` for five minutes is refused.

**Options and wrong guesses.** Refusing all capitals would have broken `6H` and `10S`, which have one reading.
