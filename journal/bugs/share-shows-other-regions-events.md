# `explain --share` showed a confined person another region's events

**Found by** an independent tester (a model): `handover/share_leaks_other_regions_events`.

**Cause.** That branch of `explain` answered before the step that withholds. The node fetches the events with its own token.

**Fix.** A share is refused unless its nodes serve one of the caller's regions, and then lists only the caller's agents.

**Options.** A refusal alone would leak the regions that those nodes only host. Narrowing where the page is made would rely on a node that may run 0.6.0.

**Test.** `NamedTokenTest` for the refusal, and `SharePagesTest` for the rest.
