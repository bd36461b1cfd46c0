# A node that 0.6.0's `cluster add` wrote stayed in the old format

**Found by** an independent tester (a model).

**Cause.** A new cluster's format was only in `placement.bin`, which 0.6.0 writes without it. No difference between configurations carried it.

**Fix.** Each one does. **Test.** `ConfigurationDeltaTest`.
