# An admin of a hosted region is refused parts of two key commands

**Found by** an independent tester (a model), on real processes. **Open:** no fix was tried.

**How it shows.** East is served by north's nodes. East's admin gives `key revoke`. The order commits, and the command then exits 2 with "may not see north", and lists no Clears. `key rotate --region east` is refused the same way, and works without the option.

An admin of both regions gets exit 0, and "0 runs of Clear windows rest on the key", which is false.

**Likely cause,** by reading. The command picks the folder of the agent's home, and then names that home as the request's region.

**Tests.** `plans/hosted_admin_is_refused` and `plans/confined_admin_hears_of_no_clears`.
