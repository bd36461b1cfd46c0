# `import` writes limits that a track with coarse times breaks (open)

**Found by** an independent tester (a model), on real commands.

**How it shows.** A table has five rows a second at a steady 50 m/s, with times in whole seconds. `import` gives no note, and `check` then finds a `limits` Violation.

**Cause.** Fixes with one stamp lie up to 40 m apart. `TopSpeed` skips them, and `StartingMission` always writes a `position_error` of 30 m.

**No fix was tried.** It would take `position_error` from the widest such pair. Meanwhile, raise it in the mission file.

**Test.** `StartingMissionTest.fixesThatShareAStampAreAllowedForOrNamed` is expected to fail.
