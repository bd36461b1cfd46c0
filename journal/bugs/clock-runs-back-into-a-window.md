# An event that was dated back escaped two rules for offenders

**Found by** `EnginePropertyTest`, seeds 1315 and 1406, which it now always runs. Both rules assumed that time rises along a log.

| how it showed | cause | fix |
|---|---|---|
| A Clear did not wait for an agent whose unsealed fix lay beyond its reach | The speed check drops fixes that cannot bound a later one. An earlier one then passed, and broke only `clock`, which did not count as straying | `StrayCheck` holds such a fix against the reach, as it does one that is too fast |
| A contradicted Clear named no offender | The shard forgot the breach, since its event had come before the window settled. But the stay that it began was proved only by the next event, which no marker of that window needs | `Offenders` takes the windows before a breach's own as settled without its pieces |
