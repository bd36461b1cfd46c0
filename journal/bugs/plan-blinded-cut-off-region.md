# A plan blinded a region that was cut off

An independent tester (a model) found it, with `borders/planned_change_blinds_cut_off_region`.

**Cause.** The copy ended at the plan's time, and the new terms came only once the owner had taken the plan in.

**Fix.** A home states its places as they will be (`PlannedPlaces`). An order that cancels or alters a planned place is therefore prepared with its neighbours, like any change of a shared place. This waits for `cluster finalize`.

**Test.** `BorderOrdersTest`.

**Cost and options.** Such a plan cannot be cancelled in a cut. At its time the owner takes the export again from when the plan was made. A site with a new name is not copied ahead, since an order before its time can still change which collects count for it.
