# A restart forgot sign-outs

**Found by** an independent tester (a model).

**How it showed.** A cookie that had been signed out gave an order once its node had restarted (`suspects/known_restart_forgets_sign_out`).

**Cause.** Ended sessions were only in memory.

**Fix.** A node keeps an empty file for each live session, outside `data/`, and takes no cookie without one.

**Options.** A stored list of ended sessions fails open when it is lost, damaged or restored. Asking the provider again during a session needs refresh tokens, and was not
built.

**Test.** `SignOnSessionsTest`.

**Cost.** People sign in again after the upgrade.
