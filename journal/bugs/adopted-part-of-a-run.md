# A member that had adopted part of a broken run cleared the rest

**Found by** a reading of the code, after a like bug with neighbours' proofs.

**How it showed.** In a scripted shard, a backlog broke two windows of a budget, which went to the archive while their events were asked for. The member adopted a Violation of the first,
and then decided the second: Clear. It takes a leader that decides otherwise, as during an upgrade.

**Cause.** Adopting dropped the whole request, to judge its windows again. But what the archive has as broken is never judged again.

**Fix.** Such a request stays, for the windows that no adopted record has proved.

**Test.** `AdoptedPartTest`. The simulation's upgrades had passed over 500 seeds with the bug in.
