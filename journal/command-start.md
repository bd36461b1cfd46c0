# How long a command takes to start

`status` took about 2 s on a cluster of 48 agents, almost all of it the JVM's start. Each figure is the median of five runs on
nine cores of a shared 32-core AMD EPYC virtual machine.

| ms | `status` | `mission check` | `--version` |
|---|---|---|---|
| every subcommand built, no class archive | 1,932 | 1,255 | 689 |
| only the named subcommand built | 1,675 | 1,056 | builds all |
| and an archive made by a `status` | 1,265 | 914 | 618 |

picocli builds each subcommand by reflection, so `Main` now adds only the one that is named. Help and error texts were compared
before and after for nine argument lists, and are the same.

The checkout's launcher had an archive made by `--help` at build time, and the package had none. `--help` loads neither TLS nor
HTTP nor JSON. A real `status` needs a cluster, which a build does not have, so the first `status` that succeeds writes the
archive. That run took 3.6 s, and the file is 18 MB. `-XX:+AutoCreateSharedArchive` was not used: it would be trained by whichever
command came first.

Until then a checkout has no archive at all. That was not measured against the old one.
