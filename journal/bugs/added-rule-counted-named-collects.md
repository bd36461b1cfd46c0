# An added rule counted collects for a site that they did not name

An independent tester (a model) found it, with `borders/added_rule_gives_false_violation`.

**Cause.** Each region commits its share by itself. One read the lookback before it had heard of the other's site, so the name was unknown and the collects counted for every site in range. Facts are never taken back.

**Fix.** The rehearsals say which sites the whole order adds and removes. A share that adds a site keeps those *turns* for its window, through a plan too, and they go with each copy of that site (`FarSite.Turn`).

**Test.** `RegionsAsOneTest`.

**Cost and options.** About 8 bytes of heap for each site of such an order. A first round that tells all regions the names was dropped: an older statement undoes it, the window may slip, and a cancelled plan leaves it behind. Turns cannot be read from the files, since a region keeps what has changed since them.
