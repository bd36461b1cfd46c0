# Probes, the image, the dashboard and `doctor`

An independent tester (a model) could not deploy 0.7.0 in the usual way. `/v1/health` needed a token, there was no image and no dashboard,
and no command said which of 17 upgrade steps applied.

## Three probes, not two

The plan had `/healthz` and `/readyz`. The obvious meanings are those of `/v1/health` and `/v1/ready`, and they were kept. But by habit `/healthz`
becomes a liveness probe, and a node fails `/v1/health` whenever its shard has no leader. With one node dead and a second restarting, a supervisor would then
kill the third, and the pair would have to wait for the dead one. So `/livez` asks nothing of the other nodes.

A `/livez` that asks the node's loops was considered and dropped. They answer late under overload, and a restart then would make more work.

`/readyz` calls the other nodes, and anybody may ask it. So requests share one check, at most twice a second.

## The image

| option | why, or why not |
|---|---|
| Jib, from Java | It worked in a trial, but needs a build module of its own |
| the OCI layout written by a script | It is little code, but a format that a kept tool already writes |
| `umoci` on the archive's files | Chosen. The script is 60 lines, and the image is 128 MB |

The image keeps the archive's own launcher, and so needs bash and nine small programs. Calling Java directly would have saved a few MB, but would have
repeated the launcher's options for nodes, agents and gateways. The system's libraries are found by `ldd`, also for the native libraries inside jars.
A node that cannot load one of those may run all the same, but slowly, so the test looks for them in the process's map.

No container engine ran here. The test gives each process the unpacked image as its root, with the image's user, environment and command.

## The dashboard

`promtool test rules` would accept a query over series that no node exports. So the test starts Prometheus itself, with the example's file, against real nodes. Each query must give
finite numbers, with a legend that tells its lines apart. The count of Violations is blank, and not 0, while verdicts are unavailable. Grafana was in neither Debian nor conda-forge, so the file was never opened in it.

## `doctor`

A shell's limits are not a service's, so a running node reports its own, and one function judges those and a local measurement alike.

Its sync time is the median of its last 256 real syncs. A test write on request was the alternative. It would have let any reader load the disk, and it would not show the disk under the real work.

Of the upgrade steps it finds those that the cluster can see: nodes of another release, a missing `finalize`, a `jvm.options` from an older release, and robots whose agent offers an older protocol.
It cannot see users' scripts, or the version of a robot's Python or C client.

The thresholds are judgements from the sizing table, and were not measured one by one: 5 ms for a sync, half the cores, 100 ms for a clock, and 3 and 14 days of disk.
