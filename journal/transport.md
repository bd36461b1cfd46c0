# Sockets between agents and nodes

Figures are single runs over loopback on a shared 32-core machine with a load average near 30, both ends in one cold
JVM. Trust the ratios.

## Binding an agent's key to its connection

An agent proves its roster key by signing something unique to the TLS session. The usual choice is a TLS exporter. JDK 25
has one, but Netty's BoringSSL binding (tcnative 2.0.85) has none.

| TLS | 6,000 agents connecting at once, one accepting thread |
|---|---|
| BoringSSL | 3.9 s |
| the JDK's | 19.8 s |

Choice: BoringSSL, and the node sends a random challenge as its first frame inside TLS. Only a node of the cluster can
end that session, so nobody else can relay the challenge. It costs one round trip for each connection, which the standby
link hides in a failover, and it works with any TLS library that a robot may have.

## Which thread owns a socket

The handshake runs on the listener's own loop. Once the first frame names the agent or the topic, the socket moves to the
loop that uses it. During the storm above, the longest that a task waited on the stripe's loop was 9.5 ms.

Peers have a connection for each topic and direction, so bulk repair never queues ahead of live traffic and a stripe's
messages change threads on neither node. A round trip of 200 bytes between two loops took 39 µs at the median and 161 µs
at p99. The price is that TCP's acknowledgements ride on no reply.

## Noticing a lost peer

Heartbeats on every connection would grow with topics times peers, and would blame a peer whose stripe is only busy. One
connection for each peer carries them, and its silence drops all the others. Through a proxy that swallowed everything,
eight cuts were noticed in 832 to 887 ms, and messages flowed 34 to 133 ms after the proxy healed. That proxy refused new
connections at once; where packets vanish, an attempt may first use up its 400 ms.

Incarnations are random, so they have no order of their own. "The last hello wins" is wrong: a dead process's hello can
be held up and arrive after its successor's. A process that completes a handshake was alive after its connection was
accepted, so connections are ordered by when they were accepted.

## Files and interrupts

Interrupting one reader closes a `FileChannel` for every thread, so a cancelled query could stop the journal. Files use
`AsynchronousFileChannel` with an executor that runs in place, which has no such rule and no thread hand-off.

## Whether a node is running

A pid file outlives its process, and the number is reused. `ProcessHandle` also counts a dead process that nobody has
reaped as alive. A node therefore holds a file lock, and its pid file counts only while the kernel says that the lock is
held.
