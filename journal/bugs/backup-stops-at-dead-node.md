# `cluster backup` copied nothing while n1 was down

**Found by** an independent tester (a model).

**How it showed.** It exited 4 at the first node, with n2 and n3 running.

**Cause.** The loop ended at the first failure.

**Fix.** It copies every node that it can, then names the others and exits 4.

**Test.** `BackupCommandTest`.

**Cost.** None.
