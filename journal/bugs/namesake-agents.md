# An order silently took one of two agents of one name

**Found by** an independent tester (a model), on real processes: `order_picks_one_of_two_namesake_agents`.

**How it showed.** Each side of a cut added `spare`. Afterwards `key revoke spare` exited 0, and left the other's stolen key in force. `mission export` wrote a roster that `apply` refused.

**Cause.** Only places were checked for namesakes. The router took the first home that knew the name.

**Fix.** The router refuses such an order unless it names one of the homes, and the export is refused until one agent is retired.

**Test.** `RegionalOrdersTest.anOrderForOneOfTwoNamesakesMustNameItsRegion`.

**Wrong guess.** That the router was enough. The command had already chosen a home and sent it as `region`, as the test showed.

**What stays.** `agent show` takes the first. So does `key rotate`, when it chooses the folder for the new key. Both are known from the report and from reading.
