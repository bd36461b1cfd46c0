# Stand-ins ran at the lowest priority (K142)

**Found by** a reading of the code, after `load/take_over_makes_violations_late` showed the stand-ins' shard taking 6 s to lead in a warm process.

**Cause.** The mirror's keeper, a background worker, started each stand-in's thread. A thread has the priority of its maker, so the whole region ran at nice 8 beside its host, with a sixth of its share of a busy core.
`ChannelFile` also took its large writes for background work, and synced and rested after every 128 KiB.

**Fix.** A worker of ordinary priority starts them. Raising the priority afterwards would work only for root.

**Test.** `RelayedTakeOverTest` reads the host's threads, and failed first. [The runs](late-on-few-cores.md) have the waits.
