# Bringing `./run-tests` back under ten minutes

It took 727 s on eight cores, and most cores were idle most of that time. Maven starts a module only when those before it have passed their tests, so the time is one chain:
core, files, mission, client, operator, server, simulation and the system tests. About 240 s of that was formatting and compiling.

| change | gain on that chain, estimated from the modules' times |
|---|---|
| The format check and `scripts/lint` run beside the build | 80 s |
| `RestoreTest`, `OperatorTest` and the property test of `PagingTest` are `slow`. CI runs them all the same | 100 s |
| The simulation has three forks for four cores, and begins with its longest classes | 70 s |
| Core has a fork for two cores | 15 s |

| not chosen | why |
|---|---|
| The optimising compiler for Maven itself | The lint build alone then took 303 s on three cores, which gave no sign of a gain |
| Error Prone in a second tree | Two runs of Maven would download into one repository at once |
| The system tests beside the simulation | Starved nodes make Violations late |
