package jigsaw.net.link;

import io.netty.channel.ChannelFuture;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import jigsaw.host.Loop;

/** Listens on a changing set of ports. One that another process holds is tried again later. */
final class OtherPorts {
  private static final long LOOK_EVERY_MICROS = 500_000;

  private final Loop loop;
  private final Supplier<Set<Integer>> wanted;
  private final IntFunction<ChannelFuture> listen;
  private final Map<Integer, ChannelFuture> held = new HashMap<>();

  OtherPorts(Loop loop, Supplier<Set<Integer>> wanted, IntFunction<ChannelFuture> listen) {
    this.loop = loop;
    this.wanted = wanted;
    this.listen = listen;
  }

  void look() {
    Set<Integer> ports = wanted.get();
    for (int port : Set.copyOf(held.keySet())) {
      ChannelFuture binding = held.get(port);
      if (binding != null && (!ports.contains(port) || binding.cause() != null)) {
        ChannelFuture _ = binding.channel().close();
        held.remove(port);
      }
    }
    ports.forEach(port -> held.computeIfAbsent(port, listen::apply));
    loop.schedule(LOOK_EVERY_MICROS, this::look);
  }
}
