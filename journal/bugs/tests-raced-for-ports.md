# Tests raced for ports

**Found by** a reading of the tests, after two unsteady ones had failed CI. None of these was seen to fail.

**Cause.** `.ci/run` runs many JVMs and clusters at once, and three kinds of test took a port to be theirs that was not.

- `ScriptedCluster` picked one of 900 ranges, made keys, and only then bound. It does so about 45 times in a run, in two JVMs, beside clusters that pick from the same ranges.
- `TlsPeersTest` and `AgentLinkTest` asked for a free port, closed it, and bound it later. Two nodes could get the same.
- `CredentialTest`, `GrantsTest`, `SliceShelfTest` and `ClusterShape` open no port, but made their placement with `Layout.local`, which tries to bind 7400 and the next. It throws if a cluster or another such test has one.

**Fix.** `HeldPorts` keeps a port bound for the whole test, so the kernel gives it to nobody else, while the test's own server may listen on it. The third kind uses `Layout.of`, which binds nothing.

Three smaller races went with them. `AgentLinkTest` slept 200 ms and 1.5 s for a port to open, and now waits until it has. `FaultProxyTest` could give its proxy the port of the target that it had just closed.
`RehearsalTest`'s reader asked for its cursor a second time, and would have died if a starved cluster had not answered that.

No assertion has changed.

**Left.** A rehearsal and `cluster up` still pick free ports some time before their nodes bind them.
