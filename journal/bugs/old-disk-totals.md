# An old disk's total of expired events (K149)

**Found by** a reading of the design of retention: no replica could name the events behind such a total, so its zone would stay Unknown.

**It does not show.** A replica has long answered that its events have expired (`EventResponse.ofWhatRemains`), and the total then stands as the proof.

**Test.** `OldDiskTotalsTest` stages it for a back-dated emission, a late record and a recovery. All three pass, and fail with that answer taken out. It was not staged on real processes.
