# A node restarts beside a dead one

**The problem.** An old disk looks like a good one, so a restarted member asked both others what had been committed. With one of them dead it waited for
an operator. So did its squads' evidence queries. A second restart during a repair is an ordinary event: an upgrade, a crash, a full disk.

Call the members X (stays up), Y (restarts, with any disk) and Z (silent). Y needs Z for one reason: Y and Z may have committed something that X never
saw. So the cure is to make that impossible beforehand, and to have X know it.

## What cannot be had

Suppose that Y may restart from X alone, and also that Y and Z may go on without X. X is cut off; Y and Z commit; Z dies; Y loses its disk; X is back.
X has seen just what it would have seen had Z been dead all along and Y merely down, so it lets Y start, and the commits are gone. No timeout helps,
since X cannot tell a dead Y from one that it does not hear.

So every design with three members has a moment in which Z is back and the group still needs X. The choice is only how long that moment is.

## Raft groups: a promise between two runs

1. Every running member calls the others twice a second, and they answer, also from behind their gates.
2. When only X has answered for 10 s, Y *promises* to exchange no Raft message with any node but X. It stops first, and then sends the promise with its term
   and the end of its log. X promises the same to Y. The group has now shrunk: each commit is on both.
3. X *vouches* for Y while it holds that promise, has passed its own gate, and has a log that is not behind the promised end.
4. A gate that is vouched for gives the others one more second to answer. It takes the best log and the highest term, the promised one included. The new run inherits every
   promise that its gate is told of, whether or not it was vouched for.
5. As soon as another member answers, Y asks for its promise back. It is free when X has answered that. A restarted X has forgotten the promise, and so answers too.

Raft's members do not change, and nothing is written to disk.

| invariant | why it holds |
|---|---|
| R1. While X holds Y's promise, no run of Y exchanges a Raft message with a third | Y stops before it promises and starts only after X has let go. Calls are numbered, and pass only between the latest runs. A new run hears X at its gate (R4) |
| R2. A vouching X has every entry that Y helped to commit, and knows every term in which Y voted for a third | Those from before the promise lie within the promised end and term. Later ones had X in their quorum |
| R3. No disk vouches | Promises live in memory, and only a member that has passed its gate vouches |
| R4. No run of Y passes a gate without X, while X would still vouch | A gate skips only a member whose removal is committed. X vouches only if all its members since those that Y last named have had at most three voters, with X and Y among them. Then each change, and the one after, needed X or Y, so X would have it |

**Old disks on both sides.** If X and Y both restart, neither vouches, and they wait for Z as before. That is so even if both disks are from the time when
the group had shrunk, and Z has since returned and holds much more. **The third's return.** Z restarts through an ordinary gate, which hears X and Y. Its first
answer makes both ask for their promises back, so the group has grown again one round trip later, before Z has copied anything. If X dies within that round trip, or
before it, Y and Z wait for X to restart. `override-gate` ends that wait and loses nothing, if X has really stopped.
That is the operator's word, and R1 rests on it.

## Squads: an epoch with an absent member

A promise does not fit here. Replicas have no gate: a restarted one acknowledges with any peer at once, and would have to wait for both to learn whether it is bound.
But every start is confirmed by the control group, so the placement can tell it.

1. When the control leader has not heard Z for 10 s, and hears X and Y, it commits an epoch in which Z is *absent*. An absent member has no vote.
2. In that epoch X and Y compare ranges, as survivors of a move do. Each must be reconciled. One that has all that the other named is *whole*, in memory only.
3. A restarted Y is reconciled once it has all that a whole X names, in the same epoch.
4. When the leader hears Z again, it commits an epoch in which Z votes.

| invariant | why it holds |
|---|---|
| S1. A whole replica holds every acknowledged event | Earlier ones are on two members, so on X or Y. Once both follow the epoch, Z has no partner |
| S2. It stays whole just as long as that absence lasts | An absence is named by the epoch in which it began, and a move may begin and go on within it. A restart or damage ends being whole |
| S3. A stale X reconciles nobody | Y has had its placement confirmed since it started, and counts only answers from that epoch or a later one that it follows |

## Options that were not taken

| option | why not |
|---|---|
| Remove Z by a change of Raft's members, as for a revoked node | The pair is then on disk, so two old disks of that time could start without a Z that holds more. And Z's return takes two commits and a whole copy, all of which need both X and Y |
| Keep Z as a voter, and only discount its acknowledgements | It lets Y and Z elect a leader and go on, which is the schedule at the top |
| A promise that lapses after a time | The same schedule |
| A promise for squads too | A restarted replica would acknowledge nothing until it had heard both peers |
| Our own Raft | Not needed. MicroRaft sees only lost messages |

The 10 s are a compromise. A shorter time covers a second fault sooner, but makes more brief cuts end in a pair, which then needs both its members.

## Five voters

[The experiment](../experiments/five-voters/README.md) ran beside the product, alternately: five nodes and 600 agents, all on three cores of a machine that others kept busy. The
generator was late in every run, so trust the CPU and the order of the pauses, and not the tails.

| no fault, seeds 81; 82; 83 | three that shrink | five voters |
|---|---|---|
| CPU of the cluster, cores | 1.67; 1.65; 1.94 | 2.03; 1.86; 2.20 |
| live wait, median of the worst rule, ms | 20; 18; 23 | 58; 19; 146 |
| its p99, ms | 1,055; 798; 3,099 | 1,337; 2,266; 4,023 |

| n3 dead, and 20 s later n2 emptied; seeds 84; 85 | three that shrink | five voters |
|---|---|---|
| worst wait after a fault, ms | 10,113; 6,720 | 5,560; 7,917 |
| Violations over 5 s | 12; 3 | 2; 3 |
| longest wait of a squad for an acknowledgement, ms | 13,050; 10,200 | 10,150; 11,450 |

The judge failed all four runs with two faults, for those waits alone. I had expected five voters to ride through. Their shard did, but the squads that had copies on both
nodes waited for the restart all the same. Ending that takes five copies of the evidence and three syncs for each acknowledgement, which was not built.

## What the tests showed

On three real nodes under load, `status` said after 11.4 s that the other two held everything. They then restarted in turn with an empty, an old and their own disk, and
served after 4.8, 6.2 and 6.0 s. With the gate's last second of waiting, added later, a second run gave 11.9 s, and 3.4, 7.5 and 8.0 s; its worst Violation
came 9.0 s after its last piece. In both, all 136,766 events were read back, and 11,492 verdicts equalled those of `jigsaw check`.

| mistake | found by | cure |
|---|---|---|
| Calls shared Raft's topic, so a member that was getting a snapshot over a slow link seemed silent, and was cut off | `SlowLinkTest` | A topic of their own |
| A node counted as ready while its group was still a pair, and the next single fault stopped the shard | 1 of 600 seeds | Readiness waits for growth |
| A newcomer that had never answered broke up a pair for 10 s | `PairingTest` | It must answer first |
| `status` was content while the dead node's removal was not yet committed | 2 of 600 seeds | A group that is changing counts only if it vouches |
| A member promised a partner that had died a moment after the third | 3 of 4,000 seeds | The partner must answer after the third's time is up |
| A handover and a removal of its successor overlapped, and MicroRaft threw | 1 of 600 seeds with revocations | They exclude each other |
| A removed member that heard only one other promised it. When that one died, the member could not take its place, and the group stayed at two | Seed 31000000028, after 0.7.0 | A member that has heard of its removal promises nothing |

Each of four sabotages is caught by the whole simulation within 750 seeds: `pair-talks-to-third`, `vouch-while-behind`, `pair-skips-comparing` and `absent-replica-votes`.

## What a second reader found

Another model attacked the protocol. It found R1 to R4 and S1 to S3 sound under restarts, delayed calls and changes of members, and three things beside them.

- **[A revoked partner that runs on](bugs/revoked-partner-vouches.md)** lost commits. A revocation no longer ends a promise.
- If Z is back for a moment while Y is down, the absence ends, and Y then waits for Z before it answers for evidence. That stays: Y's last run could have acknowledged with Z.
- Both of a pair failed `/v1/ready` for as long as the third was away. They now pass it and say `paired`, for which `cluster ready` waits.
