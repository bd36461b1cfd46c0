# A marker with a wrong digest proved a stay

**Found by** an independent tester (a model).

**How it showed.** Such a marker kept a silent agent in a cell, and a second agent made a Violation that could not be proved.

**Cause.** The stay was reported before the digest was compared.

**Fix.** A marker proves a stay ahead of its seal only if a gap keeps it from being compared.

**Test.** `OutdatedExcuseTest.aMarkerWithAWrongDigestProvesNoStay`.

**Cost.** After a takeover, a stay that only a marker proves waits until the open window has been hashed again.

**Options and wrong guesses.** Waiting for the seal in every case would let a gap hold up a Violation. So a marker beyond a gap is still believed, and
its stay remains if the digest later proves wrong.
