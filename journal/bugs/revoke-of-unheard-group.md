# `--accept-loss` could end a shard for good

**Found by** an independent tester (a model).

**How it showed.** During a replacement, with the only other voter down, the revocation was accepted. The shard never had a leader again.

**Cause.** With no answer from any other member, nobody could say that the group was changing its members, and that counted as a risk that
one may accept.

**Fix.** It is refused until another member serves.

**Test.** `LastCopyTest.norWhileNoOtherMemberCanSayWhoVotes`, seen to fail. The scripted node of `UpToDateApiTest` now answers for its
groups.

**Cost.** A stolen node cannot be revoked while both other members of one of its groups are down.
