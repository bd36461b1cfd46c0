# A feed gave an Unknown that no record ended

**Found by** independent testers (models).

| script | cause | fix |
|---|---|---|
| `suspects/known_removed_place_stays_unknown_in_feed` | The place was removed from before that window, so no verdict followed | The shard gives those windows one last record, with `awaits: nothing` and no `missing` |
| `orders/regions_feed_never_closes_unknown` | A feed for one region got another's Unknown since it awaited one of its agents. The Clear names nobody, and was filtered out | The feed remembers the windows that it owes an ending (`OwedEndings`) |

A confined reader may not learn that verdict, so [its feed has no such Unknown](resumed-reader-misses-records.md).

**Tests.** `RemovedPlaceTest` and `OwedEndingsTest`.

**Cost.** `awaits: nothing` waits for `cluster finalize`. A cursor does not say what is owed. So if the region has an agent with no bounds, a reader that resumes gets the ending of every window that was overdue at its cursor.

**Options.** To give the verdicts of all places that such an agent can reach would make the filter useless. To refuse the removal would forbid the cure for a place that should never have been there.
A place with a new limit is a new place under the old name, and a last record for the old one would have overwritten its verdicts.
