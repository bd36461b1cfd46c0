package jigsaw.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Looks names up off the loops, since the system's resolver can block for many seconds. */
public final class NameLookups {
  /** Blocks until it has the answer. */
  interface Resolver {
    InetAddress[] resolve(String name) throws UnknownHostException;
  }

  /** An address to try. Run {@code failed} if no node answers there. */
  public record Found(SocketAddress address, Runnable failed) {}

  private final Resolver resolver;

  /** For each name and port, the address whose turn it is. */
  private final Map<InetSocketAddress, InetAddress> turns = new ConcurrentHashMap<>();

  /** Callers share a look-up, so that redialling a dead name takes one thread. */
  private final Map<String, CompletableFuture<List<InetAddress>>> underWay =
      new ConcurrentHashMap<>();

  NameLookups(Resolver resolver) {
    this.resolver = resolver;
  }

  /** Never blocks. The result may complete on another thread. */
  public CompletableFuture<Found> resolve(SocketAddress address) {
    if (!(address instanceof InetSocketAddress named) || !named.isUnresolved()) {
      return CompletableFuture.completedFuture(new Found(address, () -> {}));
    }
    String name = named.getHostString();
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
    if (literal != null) {
      return resolve(new InetSocketAddress(literal, named.getPort()));
    }
    CompletableFuture<List<InetAddress>> fresh = new CompletableFuture<>();
    CompletableFuture<List<InetAddress>> shared = underWay.putIfAbsent(name, fresh);
    if (shared == null) {
      ResourceGuard.start(
          Thread.ofPlatform().daemon().name("look-up").unstarted(() -> lookUp(name, fresh)),
          refusal -> {
            underWay.remove(name);
            fresh.completeExceptionally(
                new IOException("no thread is left to look up " + name, refusal));
          });
    }
    return (shared == null ? fresh : shared).thenApply(all -> choose(named, all));
  }

  /** Keeps to one of the name's addresses until it fails, and then takes the next. */
  private Found choose(InetSocketAddress named, List<InetAddress> all) {
    InetAddress chosen =
        turns.compute(
            named, (_, turn) -> turn != null && all.contains(turn) ? turn : all.getFirst());
    InetAddress next = all.get((all.indexOf(chosen) + 1) % all.size());
    return new Found(
        new InetSocketAddress(chosen, named.getPort()), () -> turns.replace(named, chosen, next));
  }

  private void lookUp(String name, CompletableFuture<List<InetAddress>> result) {
    try {
      result.complete(List.of(resolver.resolve(name)));
    } catch (UnknownHostException | RuntimeException e) {
      result.completeExceptionally(e);
    } finally {
      underWay.remove(name);
    }
  }
}
