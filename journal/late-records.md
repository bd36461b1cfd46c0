# Late records

An event behind a marker was refused, and a `blind` at the log's end stood for it. Its own windows stayed Clear.

A late record is an event of the type `late` that holds the real one in a field. Its stamp keeps the log in order, so markers,
digests, the store, expiry and the wire format are unchanged. The fold hands what it holds to the rules, and the shards' path for
backdated pieces does the rest.

| option, none of them built | why not |
|---|---|
| append the event with its old time and a flag | every part that relies on order (sealing, speed, stays, searches by time) would need a case |
| a new event type on the wire | a format change in three decoders and the columnar store, for the same information |
| only late doubt, with the event quoted | a proved breach would read as "in doubt" |
| hold markers back for longer | it delays every Clear, and only moves the limit |
| let every doubt mark settled windows | a squad that folds anew reports all old doubts again, and each would cost a recall |
| send the notice of a late record as a doubt only | urgent facts overtake doubts, so an old breach of the agent could get the blame. Breaches travel with them |

A late `blind` with no fix is bounded by the log's last fix, which is later. Reach back in time is expressed as reach forward from the
same place, dated as much earlier. It is exact at the span's start and too wide at its end.

`check` keeps up to 128 MiB of events before a budget's lookback. It refuses a late emission that is older than what it has.
