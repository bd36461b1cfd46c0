# An order silently took one of two agents of one name

**Found by** an independent tester (a model), on real processes: `order_picks_one_of_two_namesake_agents`.

**How it showed.** Each side of a cut added `spare`. Afterwards `key revoke spare` exited 0, and left the other's stolen key in force. `mission export` wrote a roster that `apply` refused.

**Cause.** Only places were checked for namesakes. The router took the first home that knew the name.

**Fix.** The router refuses such an order unless it names one of the homes, and the export is refused until one agent is retired.

**Test.** `RegionalOrdersTest.anOrderForOneOfTwoNamesakesMustNameItsRegion`.

**Wrong guess.** That the router was enough. The command had already chosen a home and sent it as `region`, as the test showed.

**The same mistake elsewhere.** `agent show`, `evidence --agent` and `agent run` took the first too, and `key rotate --region` counted the wrong one's logs. Reads now refuse in one place (`KnownRegions.ofOneAgent`), and with a region leave out the other's.
A folder refuses only if the two rows have different keys, since its copy from before a split has the same agent twice. The same test has these.

**What a tester found in that fix.** The refusal also stopped the whole fleet's `evidence`, and `prove`, which know which agent they mean. They now ask again, and name its home. Naming it at once would refuse confined readers.

**What stays.** The name needs `--region` even after one of the two is retired, since a retired agent's key and evidence can still be meant. A reconstruction with no region may draw the other one.
