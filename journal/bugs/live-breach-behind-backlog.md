# A live breach waits behind a backlog that is on disk (open)

**Found by** an independent tester (a model).

**How it showed.** With a heap of 60 MiB and ten hours of lines, an emission over the budget reached `watch` 26.6 s after it was made. That was one run, on shared cores. Nothing is lost.

**Cause.** A line gets its number when its page is logged, and a page is logged only when the memory has room. So no line can leave before nearly all earlier ones are acknowledged.

**Left to try.** Log the pages without waiting, and page the numbered events in their place. `HeldEvents` and the links' `Backlog` take all held events to be in memory.

**Test.** `PagedSpoolTest.aLivePictureGoesBeforeMostOfTheBacklog`, expected to fail.
