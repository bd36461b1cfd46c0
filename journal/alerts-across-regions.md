# Alerts across regions

Each region pages from its own book, so that a cut silences none. That leaves two questions.

**Who hears?** `Audience` and `AlertRoute.carries` say so. An incident of north's agent may be only in south's book, so south needs north's routes.

| option | why not |
|---|---|
| Give every route's order to every region | A cut-off region could not change its own pager, and the routes of 0.6.0 would need adding again |
| Pass incidents to the route's home | A cut or a dead home loses them, and those are the times that matter |
| **Each home lends copies (`LentRoutes`)** | Chosen. A cut-off region pages an old address until the link returns, and a route's secret is on every region's disks |

**Who ends it?** Only the region that sent it, whose name ends the id (`RouteDeliveries.sentAs`), and only a node that has seen that news (`AlertEnds`).
One id for all senders would need them to agree on the end, which a cut forbids. So a breach that two regions prove is two alerts, with one `incident`.

Deliveries are kept under the id that the receiver got. An alert from before the upgrade therefore keeps its id with no migration.
Signed ids and lent routes wait for `cluster finalize`, since a node of 0.6.0 could not end their alerts.
