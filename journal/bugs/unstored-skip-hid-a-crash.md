# A failed write or a damaged record hid a later crash

**Found by** an independent tester (a model).

**How it showed.** `clients/failed_write_hides_crash` and `suspects/damaged_source_file_hides_crash`. The C client had both.

**Cause.** A crash shows by skipping the number after the stored one. The agent already knew that number if a skip had been sent and not stored, or the last record was damaged. With its only `S` record damaged, a source forgot that it was exposed.

**Fix.** A source whose crash could hide an action tells no number that it has not stored. A file is exposed until a record says otherwise. If it ends in damage, the crash skips more numbers than any run can have taken.

**Test.** `test_a_crash_shows_*` in `robot-clients/tests/wire.py`. The Java library has no such file.

**Cost.** A source that cannot write is silent, so it holds the others' events for 30 s, once, and is then in doubt.

**Options.** Skipping two for a crash only moves the collision. An explicit `blind` needs the last sign of life, which is not stored.
