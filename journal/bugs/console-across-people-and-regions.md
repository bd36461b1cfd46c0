# The console misled across people and regions

**Found by** an independent tester (a model), in Chromium. `ConsoleRegionsTest` has a test for each, on two regions.

| how it showed | cause | fix |
|---|---|---|
| The next person in a tab saw the last one's places, and lacked their own | The map, the board and the search each start afresh only when the mission's version changes | The page loads again when another token is used. Signing out drops the region and the search from the address |
| A region's card counted less than `status --region` | It took the region's own status only if a neighbour was graver | It always does, if the region has neighbours (`RegionCards`) |
| A playback left out a jam that held up only other regions' or shards' places | Only the incident's shard was read | Each region that gives tracks reads all its shards, and the accounts of one jam are joined |
| A budget's verdict listed later events, and a robot with no part | One stored record stands for many windows, and names the events of all | `explain` keeps the pieces of the fullest lookback, which add up to its measure (`Explanation.proofOf`). `--all` keeps the record whole |
| A jam that began before the period seemed to begin with it | Its row's time was cut to the period, and its length was not | The row has its own start and end |

**Options.** Resetting each module's state by hand would miss the next cache that somebody adds. Loading the page again at sign-out would show a browser's error if the node is down, so it waits for the next token.

Asking every region for its status multiplies an overview's work by the number of neighbours. A cluster of over eight regions is spared that where a card and its neighbours are all clear. Only counts of Clears can differ then.

A jam that held up no verdict is recorded nowhere, and a log that has arrived does not show that it was late. So `omitted` names the drawn agents that may have had one: all but those that the incident names and that never left the place.

**Cost.** Each page of an explanation reads the verdict's events once more.
