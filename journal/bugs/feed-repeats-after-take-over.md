# A feed went back after a take-over

**Wrong answer.** A shard that has been away skips positions. After two absences in a row it skipped seconds beyond the present time's. A take-over in those seconds put its readers back to the time's position,
so they got old records again, and an Unknown after its Clear.

**Fix.** The skip goes beyond the time only if the positions already have.

The same sweep found that a node served calls by their random number alone. A stand-in and its host drew the same ones in the simulation, and a node stopped on the other's answer. The caller is now part of the key.

**Test.** `SimulationTest.aLostRegionIsTakenOverAndNothingGoesBack`, whose seeds 4100000050 and 4100000054 failed.
