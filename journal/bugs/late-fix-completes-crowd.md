# A late fix left a cell Clear that it would have broken on time

**Found by** a reading of the code.

**How it showed.** Under `tolerance: none`, a late fix put an agent in a cell, and another agent came a second later. On time that is a crowd; late,
it was Clear.

**Cause.** A late fix counts only for its instant. Under a tolerance the fixes around it cover the rest, but without one nothing did.

**Fix.** The stay that it may have begun, up to the record's stamp, is a near fact. A cell that this would overfill is too close to call. It proves no
Violation, since another late fix may yet end the stay.

**Test.** `LateRecordTest.andMayHaveMetWhoeverCameNext`, seen to fail, and `aLateFixInACellWithRoomLeavesItClear`.

**Cost.** The doubt runs to the record's stamp, even if a timely event shows that the agent left earlier.

**Options and wrong guesses.** Plain doubt for every late fix in a cell would mark the Clears of a robot that hovers there alone.
