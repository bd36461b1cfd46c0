# Open windows shared one verdict across the edge of a loss

**Found by** the engine's property test with stand-downs.

**How it showed.** An Unknown had the wrong `at_risk`, and a restored shard's feed differed from the original's.

**Cause.** A run of open windows did not end where the known losses change, and a snapshot left out that they had changed.

**Fix.** The run ends there, and the flag is saved.

**Test.** `EnginePropertyTest`.
