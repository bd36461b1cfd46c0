# The console

## The problem

The first console had four faults that misled. With two of three nodes down it said "Clear, 0 Violations so far" and
"Whom to chase: Nobody". It listed the newest 200 incidents, open or not. Its panel was fetched once. It chose its first
window by the browser's clock. The first and third have one cause: each part of the page kept whatever it was last told,
and nothing knew how old that was.

## One state, in which every answer has an age

The page is now drawn whole from one state, a few times a second at most. Each answer in it is a value, its age, and why
it is out of date, if it is. A view that wants an answer asks for it at every drawing, and what no view wants is dropped.
So an open page cannot stop following, and a closed one costs nothing. "All clear" needs every source to be fresh.

| choice | rejected, without being built | why |
|---|---|---|
| Preact, served from its jar | patching the DOM by hand | the old code replaced rows that read differently, and the focus went with them. Preact is 12 KB and needs no build |
| each rule's state from the feed | polling the node's overview | the map needs each place's state anyway, and the two cannot disagree |
| all open incidents in the page, paged there | paging at the node | the map needs every open contradiction, and the list sorts by acknowledgement. The pause grows by 2 ms for each |
| a link to another node, with the token sent by `postMessage` | asking other nodes from the page; the token in the link | the first needs CORS and a trusted certificate for each node. The second puts the token in the browser's history |
| no feed in a background tab | a feed in every tab | a browser has six connections to a node, and each alert opens a tab |

## What failed

- **Loading with blockers.** The page began by reading the due window with every blocker, and tried again each second.
  On a starved cluster of 6,000 agents, all behind, it was not live after 25 s. It now reads without blockers, adds them
  if at most 1,000 places are Unknown, and backs off to 8 s. On a similar cluster, at a tenth of the rate, it was then live
  in 6 s.
- **Trusting `shards`.** The fix for "Nobody" took a status as whole if every shard was available. Under overload a shard
  answered that question and failed the scan, and the page showed 0 to chase beside 3,440 Unknown places. The rules'
  `unavailable` counts now decide too. Killing nodes had not shown it.
- **Lost agents counted as late.** The situation keeps listing one, so "All clear" could never have come back after a loss.
  A screenshot showed it.
- **Red under grey.** With 3,440 places in view, a broken one was hidden by its neighbours and the agents' dots. It now
  gets a dot on top.

## Checking the tests

The old page has other elements, so the browser tests cannot run against it. Instead eight faults were put into the new
one together: the browser's clock, a panel that does not follow, no old contradictions on the map, lost agents as late,
punctual agents as silent, rows that move, a new id for each send, and no "Unavailable". The eight tests meant for them
failed, and the other seven passed.

The browser tests use a window of ten minutes or more, chosen so that the present lies early in it. Nothing falls due
while they run, so they need no markers on a timer.

## Faults tried at the standard load

The browser tests use a small cluster, so these were done once more in Chromium at 790d60c6, with three nodes, 6,000 agents
and 120,000 events a second. Everything shared 14 cores, so the times are no benchmark. Requests were made to fail in the
browser; the node faults were real.

| tried | seen |
|---|---|
| a wrong token | "The cluster does not accept that token". The right one then opened the address asked for |
| a failed request | "This node cannot be reached". Try again asked at once, and the verdict came |
| an acknowledgement sent again | one note, whether the request or its answer had been lost |
| a double click | one note |
| a mission change under a half-typed note | the words and the focus stayed |
| SIGSTOP of the page's node, which led the shard | after 5 s, "This node gave no answer in 5 s", with every rule Unavailable. Its link opened the same view at n2, signed in and live, 2 s later. The first page was live again 2 s after SIGCONT |
| SIGKILL of the next leader | one `node` alert at a webhook after 22 s. The node was not restarted, so its `resolved` was not seen |

In screenshots, the first page, an incident, a place and an agent were all readable at 1280x720 and at 768x1024, where the
map is 768 by 323 px. The agents joined late in the three-minute run, so the wrong token was repeated in a second, shorter one.

Found, and not fixed:

- A hung node's own page does not give its name, and kept "0 Node faults" for 6 to 8 s, while the other counts read "?" by
  4 s. [Both were looked at since](reports-that-break-no-promise.md).
- Where a budget's evidence comes from some 50 agents, their numbers on the map overlap.

## Not measured

Live waits with this console open were not compared with those without. The standard load did not fit the three shared
cores at hand.
