package jigsaw.swarm.proxy;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** One radio or cable: connections that share a state and a capacity. Any thread may use it. */
public final class ProxyLink {
  final Direction outward;
  final Direction inward;

  private final EventLoop loop;
  private final List<Relay> relays = new ArrayList<>();
  private volatile Conditions conditions = Conditions.UP;
  private final AtomicLong connections = new AtomicLong();

  ProxyLink(EventLoop loop, RandomGenerator random) {
    this.loop = loop;
    outward = new Direction(random);
    inward = new Direction(random);
  }

  public Conditions conditions() {
    return conditions;
  }

  /** Sets the state. The result completes once it is in force. */
  public CompletableFuture<Void> set(Conditions newConditions) {
    conditions = newConditions;
    return CompletableFuture.runAsync(
        () -> {
          outward.set(newConditions, newConditions.outward());
          inward.set(newConditions, newConditions.inward());
          List.copyOf(relays).forEach(Relay::review);
        },
        loop);
  }

  /** Cuts the open connections, with whatever is in flight. The result completes once they are. */
  public CompletableFuture<Void> reset() {
    return CompletableFuture.runAsync(() -> List.copyOf(relays).forEach(Relay::reset), loop);
  }

  public long outwardBytes() {
    return outward.carriedBytes.get();
  }

  public long inwardBytes() {
    return inward.carriedBytes.get();
  }

  /** Bytes that the proxy has read, and not yet passed to a target. */
  public long heldOutwardBytes() {
    return outward.heldBytes.get();
  }

  /** How many connections of this link a target has accepted. */
  public long connections() {
    return connections.get();
  }

  void add(Channel caller, InetSocketAddress target) {
    Relay relay = new Relay(this, target, caller);
    relays.add(relay);
    relay.review();
  }

  void remove(Relay relay) {
    relays.remove(relay);
  }

  void reachedTarget() {
    connections.incrementAndGet();
  }
}
