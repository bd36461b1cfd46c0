# An order for a squad missed a member with another home

An independent tester (a model) found it, with `suspects/squad_resume_misses_moved_member`.

**Cause.** The command addressed the order to the squad's first home. Given no address, a node asked only the homes that its own slice showed. It also passed over a region that refused for any reason, such as an overdue marker.

**Fix.** It asks all regions, and passes over only those with no member or nothing to change. One that is away fails the order if it was last known to have a member, and is otherwise named in the answer.

**Test.** `RegionalOrdersTest`.

**Cost and options.** The first fix changed only the node, and the script still failed. A call to each region, and a wait for one that is away. To need all regions would have let any cut stop every squad's orders.
