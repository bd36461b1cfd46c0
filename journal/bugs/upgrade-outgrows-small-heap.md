# A long backlog of 0.4.0 runs a small heap out of memory (open)

**Found by** running a tester's script again, with the package's Java options.

**How it showed.** 0.4.0 left three hours of lines, 6 MB. With a heap of 60 MiB and the serial collector, the upgraded agent died. Nothing is lost: the lines stay in the spool for a run with a larger heap.

**Cause.** All those lines become one page, and a page is logged in one task.

**Tried.** With fewer copies of the page it now records on out of range, but still dies as it delivers.

**Left to try.** Cut the lines into pages of the usual size. `Dating` would have to judge 0.4.0's lines across pages, since it now needs them and the next run's start in one.

**Test.** `PagedSpoolTest.linesThatWaitTogetherBecomeSeveralPages`, expected to fail. It shows the one page, and not the lack of memory.
