# Every node halted when it ran out of sockets

**Found by** an independent tester (a model): three nodes that could each open 500 files, and 900 agents. With a container's usual 20,000 it takes 30,000 agents.

**Cause.** Agents' sockets took every file. The next checkpoint could not be opened, and a node whose write fails must halt. All three have the same limit and the same callers, so they halted together.

**Fix.** `ResourceGuard` is asked for each accepted connection, before the handshake. It keeps a quarter of the files free, at least 128 and at most 1,024. Operators may use three quarters of that reserve, and peers seven eighths.
If others have taken half of it, the newest agents are disconnected.

| option | why not |
|---|---|
| Refuse to start with a low limit | The limit that is enough depends on how many nodes are down, and on a roster that can grow |
| Stop accepting, and leave callers in the kernel's backlog | An agent would wait for its timeout before it tried another replica |
| Retry the write that failed | Every place that opens a file would need it, and operators would still be locked out |
| Count open files at each accept | It lists `/proc/self/fd`, which is slow with thousands. They are counted every 5 s, or every 250 ms once half may be in use, and accepts are added in between |

An independent tester (a model) then found two ways past the guard, each on real nodes:

- **Idle HTTP connections** took the operators' share, so `status` reached no node and agents were refused. They would have lasted two minutes, and needed no token.
  While agents are refused, `IdleConnections` now closes those that have waited 3 s for their caller. A sudden burst can still disconnect agents for those seconds.
- **A stand-in** took about 140 files of a node that had 150 left. The healthy region's operators and peers were then refused, and nothing could show why.
  Now 300 are freed for a stand-in before it starts. If closing every agent's connection would not be enough, it waits, and `status` names the limit. The 300 is an estimate with a margin.

## Memory

The first guess was that links fill the heap, and that the collector's figure would tell in time. Both were wrong. With 3,000 agents at one event a second, a node had 122 MB live before any agent came, and 139 MB with 2,000 links.

| heap | 0.7.0 | refusing at 85% live, or at 48 KiB a link | also keeping 160 MiB for the node, at 64 KiB a link |
|---|---|---|---|
| 128 MiB | not run | all three die | not run |
| 176 MiB | all three die | all three die | all live, and name the heap. One was slow to answer `status` |
| 224 MiB | all live, and serve all agents | not run | all live, with about 1,050 links each where 2,000 were offered |

Each is one run. The last column was chosen: it refuses somewhat early at this low rate, and the default heap of 1,280 MiB allows 17,900 links. Links are counted from their Hello, so a storm of handshakes overshoots.
A heap that is too small for the mission itself still ends the process.

## Threads

An agent takes no thread, and a node's loops all start with it. So refusing agents would free nothing, and the node does not. The three threads that start later can now be refused without harm:
a look-up of a name fails, a reader of the feed stays on its virtual thread, and a stand-in is tried again. `status` names the limit. Only a unit test has seen this, since the limit on threads does not bind root.

**Tests.** `ResourceGuardTest`, and `ShortOfFilesTest` on real nodes.
