# A rule that could match nothing was always Clear

An independent tester (a model) wrote six budgets with ordinary slips: `where: {dbm: ">20"}`, `kind: imagry`, `of: colect`, `of: emission`,
`5.8ghz` for `5.8GHz`, and two bands in one value. Each was valid, drew no note and read Clear over a trace that broke what was meant.

No one check covers these, because a robot's own types and fields are declared nowhere. So there are three.

| what can be known | when | remedy |
|---|---|---|
| the rule itself shows the slip | on reading | refuse (`UnmatchableRules`) |
| only an event shows it | in the fold | the event is uncertain (`WantedValue`) |
| nothing shows it | never | `status` names the rules that nothing has matched (`MatchedRules`) |

## Which types are refused

The first idea was to use the test by which a trace's event looks like an action (`Lookalike`). That test also needs the action's field, and without it
is far too wide: `exit` is one edit from `emit`, `connect` two from `collect`, and `takeoff` ends in `off`. A refusal has no way round, so it must spare such words.
Now a slip of `emit` may bring no new letter, a synonym counts only as the whole name, and a compound only if it holds `emit` or `collect` itself.

A `kind` must be carried only for a `collect`. A `spray` may have a field `kind` of its own, and such a rule does match.

## Who knows that a rule is new

The reader cannot: the same files make a cluster and change one. So the reader asks its caller. `mission apply` leaves the refusal to the cluster, which also covers
the HTTP API. On several regions the routing node decides by the survey's answers, since no region's share holds the whole roster. Commands with no cluster go by `mission.seen`.

## Status

A flag for each rule in the shard's snapshot would have needed a stored format, and would have been wrong for all that an earlier release had decided.
But the archive keeps facts for ever, so a place already shows whether it has had any. The cost is one more question to each shard for a `status`.
An uncertain piece counts as a match, since telling it apart would mean reading the archive.
