# A live breach waits behind a backlog that is on disk (open)

**Found by** an independent tester (a model).

**How it showed.** With a heap of 60 MiB and ten hours of lines, an emission over the budget reached `watch` 26.6 s after it was made. That was one run, on shared cores. Nothing is lost.

**Cause.** A line gets its number when its page is logged, and a page is logged only when the memory has room. So no line can leave before nearly all earlier ones are acknowledged.

**Tried.** Paging the numbered events would at best remove the wait for acknowledgements. So that wait was removed by a heap of 1 GiB, with the same ten hours (720,000 lines) on two cores.
The Violation took 11.8 s, against 16.0 and 17.4 s with 60 MiB; the nodes and other work shared those cores. With the nodes paused, logging the lines alone took 6.2 s.
That is already over 5 s, and it grows with the backlog, so the paging was not built. It would still help on a slow radio.

**Left to try.** Give a live event a number before the lines ahead of it have theirs. That needs a log with reserved numbers, since doubt takes numbers too.

**Test.** `PagedSpoolTest.aLivePictureGoesBeforeMostOfTheBacklog`, expected to fail.
