# A damaged packet counted as heard

**Found by** an independent tester (a model).

**How it showed.** One flipped bit in a picture report's message id left no doubt, and the site was Clear.

**Cause.** A packet of unknown type was taken unchecked, and filled its place in the sequence.

**Fix.** Its checksum must fit one of the 256 seeds that a type can have. That lets through one damaged packet in 256, where it was all.

**Test.** `VehicleTest.aPacketWhoseTypeIsDamagedIsNotHeard`.

**Cost.** Up to 256 checksums for a packet of unknown type.
