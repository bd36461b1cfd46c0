# An open feed outlasted a grant and a sign-out

**Found by** an independent tester (a model).

**How it showed.** The feed went on showing a region that had been taken away, and went on after its session had ended (`people/revoked_group_keeps_its_feed`,
`suspects/feed_outlives_sign_out`).

**Cause.** A stream was admitted again, but kept the caller that it began with, and nobody asked about its session.

**Fix.** Any change of the caller's rights ends the answer with 503, and a sign-out ends it too. A reader resumes from its cursor.

**Options.** Narrowing a running stream would have to reach each far region's lane.

**Test.** `SignOnApiTest`, `SignOnSessionsTest`.

**Cost.** One reconnection.
