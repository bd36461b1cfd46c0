# Hours went by each Java runtime's own time-zone data

**Found by** an independent tester (a model): `specs/old_zone_data_moves_hours`.

**How it showed.** A yard in Vancouver closed an hour late.

**Cause.** `Period` asked the runtime, which had release 2026a.

**Fix.** `TimeZones` takes offsets from Joda-Time's data, 2026f, for hours and for imported local times. One release of ours now has one set of data.

**Test.** `TimeZonesTest`, `OneChangeOfTracksTest`.

**Cost.** One more jar, whose version each release must raise. While 0.6.0 runs beside it, the two differ in the zones that have changed. So does a proof of a verdict that 0.6.0 gave in such an hour.

**Options and wrong guesses.** ThreeTen-Backport had only 2026e. Storing each zone's transitions in the mission would hold across releases, but then an upgrade would not bring new rules, and the same files would have different digests in a command and a node.
