# Bringing `./run-tests` back under ten minutes

It took 727 s on eight cores, and most cores were idle most of that time. Maven starts a module only when those before it have passed their tests, so the time is one chain:
core, files, mission, client, operator, server, simulation and the system tests. About 240 s of that was formatting and compiling.

The first changes were expected to save 265 s. In one run of CI, with the other 24 cores busy, they left 680 s:

| change | that module's time, s |
|---|---|
| The format check and `scripts/lint` run beside the build, and core has a fork for two cores | core: 84 to 61 |
| `RestoreTest`, `OperatorTest` and the property test of `PagingTest` are `slow`. CI runs them all the same | system tests: 163 to 121; operator: 84 to 74 |
| Six forks for the simulation in place of three | 192 to **222**. Its classes' times doubled, probably as each fork compiles the same code |

So the simulation now has a fork for two cores, and ten more classes are `slow`: six of regions' take-overs and orders, two of the judge's property tests, and two on real processes.
They took about 450 s in all.

| not chosen | why |
|---|---|
| The optimising compiler for Maven itself | The lint build alone then took 303 s on three cores, which gave no sign of a gain |
| Error Prone in a second tree | Two runs of Maven would download into one repository at once |
| The system tests beside the simulation | Starved nodes make Violations late |
