# Alerts went on to an address that had been replaced

Found by an independent tester (a model): `people/replaced_route_goes_on`.

**Cause.** An order with `--region` went only to those regions' homes.

**Fix.** The others remove the route of that name in the same order (`OrderRound.undoneElsewhere`).

**Test.** `RegionBoardTest`.

**Cost and options.** Narrowing a route for all needs every region. Any other order passes over one that is away, and says so: refusing would keep a cut-off region from setting its own pager.
