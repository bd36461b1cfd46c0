# A height's factor was dropped if it was in words

**Found by** an independent tester (a model). `amsl_kft`, `hundreds of feet` and `FL` were read as feet or metres, and a trespass was Clear. So was one under a logger's 9999, 32767 or 65535.

**Cause.** Only digits counted as a factor, and only negative marks as no height.

**Fix.** Those words raise the question about the unit. Those marks give no height, which is doubt.

**Test.** `SavedTracksTest`.

**Options.** Asking about every heading with an unknown word would be the rule and not a list. But most real headings have one, such as `baro` or `aircraft`.
