# The end of a copy resolved a breach that went on

An independent tester (a model) found it, with `suspects/order_in_flight_blinds_cut_off_neighbour`.

**Cause.** A copy ends where an order may change its place, and with its lease. `PlacesInForce` took each end for a removal.

**Fix.** A slice keeps the home's own times for a name whose copy ends early, and only those resolve a breach.

**Test.** `IncidentBookTest`.

**Cost and options.** None. The cut-off region still shows no further Violations there, as it cannot know which terms hold. To prove under both would take two copies for one window, and a proof that the owner can adopt under either.
