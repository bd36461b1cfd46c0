package jigsaw.host.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import jigsaw.host.Dialer;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.WallClock;
import org.jspecify.annotations.Nullable;

/** One run of a process on a {@link Machine}. */
public final class SimHost implements Host {
  /** Takes agents' links. {@code loopFor} is null if a link needs no first frame to be placed. */
  record Acceptor(
      Loop loop,
      @Nullable Function<byte[], Loop> loopFor,
      BiFunction<Link, byte[], Link.Handler> accept) {}

  private final World world;
  private final Machine machine;
  private final SplittableRandom random;
  private final SimPeers peers;
  private final WallClock clock;
  private final List<SimLoop> loops = new ArrayList<>();
  private long monotonicOriginNanos;
  private long stoppedAtMicros = Long.MAX_VALUE;
  private @Nullable Acceptor acceptor;

  SimHost(World world, Machine machine, SplittableRandom random) {
    this.world = world;
    this.machine = machine;
    this.random = random;
    monotonicOriginNanos = random.nextLong(-1L << 50, 1L << 50);
    clock = new WallClock(() -> Math.floorDiv(machine.wallMicros(), 1000), this::monotonicNanos);
    peers = new SimPeers(world.network(), this, random.nextLong(1, Long.MAX_VALUE));
  }

  @Override
  public Loop newLoop(String name) {
    SimLoop loop = new SimLoop(world, this, random.split());
    loops.add(loop);
    return loop;
  }

  @Override
  public Loop newWorker(String name) {
    return newLoop(name);
  }

  @Override
  public Disk disk(String folder) {
    return new SimDisk(this, machine.disk(), machine.disk().folder(folder));
  }

  @Override
  public WallClock clock() {
    return clock;
  }

  @Override
  public RandomGenerator newRandom() {
    return random.split();
  }

  public Peers peers() {
    return peers;
  }

  /** Dials through the machine's own radio. */
  public Dialer dialer() {
    return dialer(machine.radio());
  }

  /** Dials through the given radio, so that agents on one machine can be jammed one by one. */
  public Dialer dialer(Radio radio) {
    return (node, loop, opened, handler) ->
        new SimConnection(world, radio, this, world.machine(node)).dial(loop, opened, handler);
  }

  /** Accepts every link on one loop. */
  public void accept(Loop loop, Function<Link, Link.Handler> accept) {
    acceptor = new Acceptor(loop, null, (link, noFrame) -> accept.apply(link));
  }

  /** Accepts each link on the loop that its first frame selects. The handler hears the rest. */
  public void acceptByFirstFrame(
      Function<byte[], Loop> loopFor, BiFunction<Link, byte[], Link.Handler> accept) {
    acceptor = new Acceptor(newLoop("accept"), loopFor, accept);
  }

  public Machine machine() {
    return machine;
  }

  public boolean alive() {
    return stoppedAtMicros == Long.MAX_VALUE;
  }

  /** Whether the process lived to do what one of its tasks did at that time. */
  boolean reached(long atMicros) {
    return atMicros <= stoppedAtMicros;
  }

  void stop() {
    stoppedAtMicros = Math.min(stoppedAtMicros, world.nowMicros());
  }

  void wakeLoops() {
    loops.forEach(SimLoop::wake);
  }

  /** Has the present task take that long by this host's monotonic clock. Nothing else waits. */
  public void spend(long nanos) {
    monotonicOriginNanos += nanos;
  }

  long monotonicNanos() {
    return monotonicOriginNanos + world.nowMicros() * 1000;
  }

  SimPeers simPeers() {
    return peers;
  }

  @Nullable Acceptor acceptor() {
    return acceptor;
  }
}
