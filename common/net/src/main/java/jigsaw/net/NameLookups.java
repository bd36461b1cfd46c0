package jigsaw.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Looks names up off the loops, since the system's resolver can block for many seconds. */
final class NameLookups {
  /** Blocks until it has the answer. */
  interface Resolver {
    InetAddress resolve(String name) throws UnknownHostException;
  }

  private final Resolver resolver;

  /** Callers share a look-up, so that redialling a dead name takes one thread. */
  private final Map<String, CompletableFuture<InetAddress>> underWay = new ConcurrentHashMap<>();

  NameLookups(Resolver resolver) {
    this.resolver = resolver;
  }

  /** Never blocks. The result may complete on another thread. */
  CompletableFuture<SocketAddress> resolve(SocketAddress address) {
    if (!(address instanceof InetSocketAddress named) || !named.isUnresolved()) {
      return CompletableFuture.completedFuture(address);
    }
    String name = named.getHostString();
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
    if (literal != null) {
      return CompletableFuture.completedFuture(new InetSocketAddress(literal, named.getPort()));
    }
    CompletableFuture<InetAddress> fresh = new CompletableFuture<>();
    CompletableFuture<InetAddress> shared = underWay.putIfAbsent(name, fresh);
    if (shared == null) {
      Thread.ofPlatform().daemon().name("look-up").start(() -> lookUp(name, fresh));
    }
    return (shared == null ? fresh : shared)
        .thenApply(found -> new InetSocketAddress(found, named.getPort()));
  }

  private void lookUp(String name, CompletableFuture<InetAddress> result) {
    try {
      result.complete(resolver.resolve(name));
    } catch (UnknownHostException | RuntimeException e) {
      result.completeExceptionally(e);
    } finally {
      underWay.remove(name);
    }
  }
}
