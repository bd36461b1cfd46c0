package jigsaw.net.link;

import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.net.NettyHost;
import jigsaw.net.NettyLoop;
import jigsaw.net.NodeIdentity;
import jigsaw.net.ResourceGuard;

/** A node's port for agents. It hands each link to the loop that serves its agent. */
public final class AgentListener {
  /** With more, the one loop that accepts the connections would be the limit. */
  private static final int MOST_HELPERS = 3;

  private AgentListener() {}

  /**
   * Listens until the host closes, and returns the port. Either function may throw {@code
   * MalformedException} to close the link.
   *
   * @param otherPorts further ones to listen on, whenever they are free
   * @param ready until it holds, connections are refused
   * @param loopFor picks the loop by the link's first frame; it is called on several threads
   * @param accept takes the link and that frame on the picked loop, and must close a link whose
   *     agent does not prove its key
   */
  public static int open(
      NettyHost host,
      Supplier<NodeIdentity> identity,
      InetSocketAddress address,
      Supplier<Set<Integer>> otherPorts,
      BooleanSupplier ready,
      Function<byte[], Loop> loopFor,
      BiFunction<Link, byte[], Link.Handler> accept)
      throws BindException {
    return new Acceptor(
            NettyLoop.requireSockets(host.newLoop("agent-door")),
            new RenewedContext(identity, Tls::fromAgents),
            ResourceGuard.Caller.AGENT,
            Link.MAX_FRAME_BYTES,
            (connection, _, hello) ->
                connection.moveTo(
                    NettyLoop.requireSockets(loopFor.apply(hello)),
                    () -> accept.apply(counted(connection), hello)))
        .helpedBy(newHelpers(host))
        .alsoOn(address, () -> ready.getAsBoolean() ? otherPorts.get() : Set.of())
        .openWhen(ready, address);
  }

  /** Handshakes may take half of the cores. The rest are for the agents that are in already. */
  private static List<NettyLoop> newHelpers(NettyHost host) {
    int count = Math.clamp(Runtime.getRuntime().availableProcessors() / 2 - 1, 0, MOST_HELPERS);
    return IntStream.rangeClosed(1, count)
        .mapToObj(i -> NettyLoop.requireSockets(host.newLoop("agent-door-" + i)))
        .toList();
  }

  /** Call it on the loop at which the connection stays. */
  private static Link counted(Connection connection) {
    ResourceGuard.AgentLink link =
        new ResourceGuard.AgentLink(
            connection::silentMs, () -> connection.loop().execute(connection::breakOff));
    ResourceGuard.ofProcess().add(link);
    connection.afterClose(() -> ResourceGuard.ofProcess().remove(link));
    return connection;
  }
}
