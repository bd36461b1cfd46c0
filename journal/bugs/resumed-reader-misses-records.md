# A reader that resumed missed some Unknowns, or their ends

In both forms, the cursor did not say all that its reader had been shown.

| form | tried and undone | built |
|---|---|---|
| With over eight foreign proofs a cursor keeps one span, in which the owner's Unknowns were left out | The cursor lists every proof. But each record carries it, and it has 192 characters at 8 proofs, 11,346 at 500 and 70,919 at 3,000. A node refuses a request of over 64 KiB | Those Unknowns are `unavailable`. The node reads the span's proofs from the regions, and then gives the Unknowns between them |
| A confined reader got another region's Unknown that awaited its agent, and after a resume not its end | It gets the end of each window that was overdue at its cursor. That told it of places that never awaited its agent | Its feed has no such Unknown. `verdicts` and `status` still show the wait |

The cursor does not say which region proved a span. Adding that would change what older nodes read, so the node asks each region that the reader may have been with. One that is away keeps the span `unavailable`, which is safe.

The proofs that are read only narrow the span. I first meant to treat them as shown. But some may be from after the cursor, and the owner may have brought others long ago, which would then stay in the cursor for good.

**Tests.** `ShownProofsTest`, `OwedEndingsTest`, and `ResumedFeedTest` on real nodes.
