# Where the documents of 0.6.0 disagreed

An independent reader (a model) listed these. Each was read again in today's manual. "Limit" means that the known issues state it, and their journal page says why.

| matter | outcome |
|---|---|
| D1, D22: finality after a restore, a rollback or two lost disks | The product now doubts [lost history](history-numbers.md). An unreported rollback is a limit |
| D2: "never Clear over a gap" | It stays the promise. Each false Clear is a bug or a limit, and a proof names the operator's order that it rests on |
| D3: an action before `starts` | Both hold. A cluster counts it for nothing beyond the tolerance; a trace with one is refused, since its `starts` is likely wrong |
| D4, D23: expired events in a Violation | Retention deletes nothing that a verdict names by then. One that is found later can name what had gone |
| D5: which verdicts have a proof | The manual's table now has [the summed zone](bugs/verdicts-with-no-proof.md) |
| D6, D7, D21, D27: lifted doubt, the 5 s, and a revoked one of a pair | The promises stay. What still breaks them is in the known issues |
| D8: `evidence` of an `unavailable` record | The sentence that denied it is gone |
| D9: all clear | `status`, the metrics and the console share one answer. The console also wants every node to serve, and says so |
| D10: a page that is sent again | It keeps its `id` and state, so it is no new page |
| D11: `heights: ignore` and `during: always` | Now in the rules' reference too |
| D12: `missing` of a summed zone | A limit |
| D13, D28: what a confined person sees | As [security](../docs/cluster/security.md#people) says. Without the agents that their own verdict awaits, promise 2 would fail for them |
| D24: the expired past of a shard that lost its verdicts | That takes two lost disks, which is a limit |
| D25: `cluster resume` needs all regions | Only without `--region`. The manual was wrong |
| D26: `lost` only after `agent lose` | Kept. Until then the robot may only be jammed |
| D29: old tokens | They end everywhere as links return, and the order does not exit 0 before |
| D30: old agents | Promise 9 is the least that nodes serve |
| D31: 250 ms, and a node's lag | A Pace holds only routine events, as the protocol's page says |
| D32: disk | 6.5 bytes an event make 67 GB a day. The manual said 50 |
| D33: "a crash of the agent loses nothing" | The manual now gives the clients' 90 minutes |
