# Two members elected no leader while one synced slowly

**Found by** a rerun of `durable/second_revoke_kills_cluster`: with one node revoked and another's syncs at 1.5 s, the control group
confirmed nothing for ten minutes, and the revocation's second order exited 4.

**Cause.** A voter syncs the term and then its vote, on its loop. MicroRaft's candidate takes a new term at each timeout, about 100 ms
for a shard, so each vote came for a term that was over, and requests piled up at the voter. Syncs of 100 ms were enough, with the leader dead.
Once elected, the leader also gave up a follower whose syncs ran back to back, since `KeepAlive` took them for one sync of over 2 s.

**Fix.** A candidate asks again in the same term until somebody refuses it (`Candidacy`). Each sync counts by itself.

**Test.** `SlowVoterTest`, seen to fail for each half.

**Not chosen.** Doubling the timeout: a candidate that was cut off would be silent for seconds after the cut, while its higher term blocks
the others' pre-votes. Falling back to a pre-vote, as etcd does: MicroRaft learns no term from a refused pre-vote, so two members can block each other for good.

**Cost.** None in a healthy group. Reads still fail after 30 heartbeats, so with one member dead and another's syncs over about a second, queries get 503 while verdicts commit.
