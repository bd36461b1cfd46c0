# A long backlog of 0.4.0 ran a small heap out of memory

**Found by** running a tester's script again, with the package's Java options.

**How it showed.** 0.4.0 left three hours of lines, 6 MB. With a heap of 60 MiB and the serial collector, the upgraded agent died out of range. Nothing was lost.

**Cause.** Those lines are paged out as one. Their buffer doubled at the next line, and the page's block was copied twice.

**Fix.** A long buffer grows by an eighth, and a block is copied once.

**Test.** That script, by hand. No test in CI holds it.

**Cost.** None. A much longer backlog of 0.4.0 still needs a larger heap, of several times its size, until it is delivered.
