# Losses and waits that have no fix

Each was tried. What remains is loud, and not a Clear, but for the orders below whose loss no file shows.

## Two lost disks (K2) and a restore (K4)

An acknowledgement means two synced copies. If both disks go before the third has the events, the cluster has none. What could be saved is: agents
[send their kept events again](bugs/site-restore-no-redelivery.md). An agent that no longer has them leaves a gap in its numbers, so its
places stay Unknown until the operator enrols it again. Three copies before each acknowledgement would only move the limit, and would stop evidence whenever one node is down.

Raft entries that only those two disks held are gone too. The verdicts are decided again from the evidence. If they may have been orders, the cluster
[raises a restore's doubt](bugs/orders-lost-with-two-disks.md). It cannot if two whole machines go back to snapshots, or one does and another's folder is made anew (an independent tester, a model, saw that once), or if all three folders are made anew, without
`cluster restore`. Every file of theirs is then as it was in a history that lost nothing, and only [an agent or an operator's folder](history-numbers.md) can tell them.

## The gate waits for a node that is down (K43)

Take members A, B and C. A is down, B restarts, and C runs. C and the restarted B see the same in these two histories:

1. B stopped with the disk that it now has, and nothing was committed without C.
2. C was cut off for a moment, A and B committed a verdict, and B came back with a copy of its disk from just before.

If B votes, the second history decides that window again, perhaps differently. So B must hear A, or an operator. Ways round it that fail:

| idea | why not |
|---|---|
| a mark of a clean stop in `data/` | An older copy of `data/` has one too |
| a counter outside `data/` | A machine's snapshot rolls both back. It also says nothing after a power cut between the two writes |
| C remembers what B had acknowledged | C was cut off in the second history |
| commit on all three | One dead node would then stop all verdicts, which breaks promise 4 |

A revoked node can never answer, so there the wait is avoided where it can be. A member notes the revocation in its own log and does not ask that node again, and
[`cluster revoke` is refused](bugs/second-revoke-kills-cluster.md) while a member that it needs is down. What is left is a member that dies between that
check and its note, and an order with `--accept-loss`.

## The override (K3)

It exists for the case above, when A is gone for good. It is refused while an awaited node answers, needs `--accept-loss`, and says after which entry commits may be lost.
In the second history nothing that still exists knows the lost verdict, so it cannot be kept.

## A mark that burns with its region and its robot

A region is cut off, and then burns with one of its robots. Its partner holds a Clear. Every surviving disk is the same in these two histories:

1. During the cut the robot delivered a late record for that Clear's window, and the region showed the mark.
2. It delivered none.

So the partner must give one answer for both. That leaves three designs, and none was built:

| design | what it breaks |
|---|---|
| The region shows no mark until it is mirrored | A region that is cut off would show all-clear, for days, where it knows better |
| The partner marks the Clear in both | A late record may be of any age, and one that breaks its limits may be for any place. So one burnt robot would mark every Clear of the mission, and the mirror would save no Clear at all |
| The partner marks it in neither (as built) | The first history's mark. The Clear is then as good as one whose robot burnt just before it could deliver the record |

Holding a mark back for a second or two would only leave a plain fire out, and not one that follows a cut. The mark's page, if one went out, is its only trace.

## Smaller limits

These come from reasoning, and no fix was built.

| limit | why no fix is possible |
|---|---|
| A key can store all that its quota allows (K35) | An honest agent that was dark since the start sends the same frames. Refusing them holds back evidence. `key revoke` ends it |
| Under retention, a Clear's proof takes a node's word for each agent's base (K38) | The signed events that would show it are what retention deletes. `verify` says how many bases it took |
| A replica that restarted while a peer is down refuses evidence queries (K53) | Its disk may be an old copy, and the absent peer may hold the only other copy of an acknowledged event. The third replica answers if it has not restarted, and if a control leader can tell it that it missed no move |
