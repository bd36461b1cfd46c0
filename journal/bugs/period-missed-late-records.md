# A period's evidence missed its late records

`evidence --from --to` and `explain --share` chose events by their stamps. A late record is stamped when it reaches the agent, so an emission that counted in the period was not listed for it.
`--share` also listed a late record that was stamped in the period, though its emission came before.

A late record may be of any age, so the plain fix reads the whole log after the period. For one minute of a month ago that is a month of the fleet's evidence.
So each block's entry in the index now also gives the earliest time of what it holds, which takes one more byte unless it has a late record. Packing a block already lists its events' distinct texts,
so only a block with the type `late` among them is decoded for this.

An entry from before `cluster finalize` does not say, and its block is read by every query for an earlier period. That cost goes as those blocks expire. Skipping them would have kept the bug for all stored evidence.
