# `HEAD` called any node ready

**Found by** an independent tester (a model): `specs/head_says_unready_node_is_ready`.

**How it showed.** `curl -I` got 200 from the last node of three.

**Cause.** Javalin answers HEAD with 200 for any route that has a GET, and runs no handler.

**Fix.** `health` and `ready` answer HEAD as they do GET, for the same tokens. Other routes give 405, as some never end.

**Test.** `HttpApiTest.aNodeThatServesIsNotReadyUntilItHasCaughtUp`, which failed first.
