# A crowd that is blind at once cannot recover

**Open.** `LiftedDoubtTest.aCrowdThatHasHandedInAllGetsClear` shows it. A reading of the code found it. `journal/lifted-doubt.md` says why the bound exists.

**Tried and undone.** With the bound at 1,000 agents the test passes. The saved state, with 2,048 sites:

| blind agents | each reaches few sites | each reaches all |
|---|---|---|
| 17 | 0.13 MB | 3.9 MB |
| 100 | not run | 22.3 MB |
| 200 | 0.21 MB | not run |

So the bound is far too strict for short blinds, and needed for long ones. A bound by each blind's own reach would tell them apart, but would no longer limit a shard's total. That was not built.
