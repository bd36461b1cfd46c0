# A file whose end was zeroed passed for one of 0.6.0

**Found by** an independent tester (a model). `cluster ready` then sealed the damage, and `cluster add` gave it to a node.

**Cause.** A file with no trace of a seal was believed, as one of 0.6.0 must be.

**Fix.** Zeros in the seal's place are such a trace. An old mission or placement may end in as many, but then cannot be read without them.

**Test.** `DamagedFolderTest` now zeroes each file's end. It failed on our first fix, which missed a seal that is zeroed only in part.
