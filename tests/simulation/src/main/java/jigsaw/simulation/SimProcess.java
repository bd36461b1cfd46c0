package jigsaw.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.Lineage;
import jigsaw.control.Control;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.Dialer;
import jigsaw.host.Disk;
import jigsaw.host.FarPeers;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.WallClock;
import jigsaw.host.sim.SimHost;
import jigsaw.node.roles.Node;
import jigsaw.regions.image.DataImage;
import jigsaw.regions.mirror.TakeOverRoom;
import jigsaw.regions.takeover.StandInHost;
import jigsaw.wire.Placement;

/**
 * A simulated process of a regional cluster: its own node, and the stand-ins of a region that it
 * has taken over. The node n1 is on machine 0, and so on. Each node's name stands for its ports.
 */
final class SimProcess implements StandInHost {
  private record Running(Node node, String folder, AtomicBoolean stopped) {}

  /** Lets a check wrap the host of the node that has that name and region. */
  interface Taps {
    Host around(Host host, String name, String region, Placement placement);
  }

  private final Map<String, Integer> runs = new HashMap<>();
  private final SimHost host;
  private final Taps taps;
  private final ControlSettings settings;
  private final StoreSettings store;
  private final Map<String, Running> running = new TreeMap<>();

  /** What it says of its machine, if a test sets that. */
  Optional<TakeOverRoom.Reading> reading = Optional.empty();

  /** {@code known} is the placement in the node's folder. */
  SimProcess(
      SimHost host,
      Configuration first,
      Placement known,
      ControlSettings settings,
      StoreSettings store) {
    this(host, (own, _, _, _) -> own, first, known, settings, store);
  }

  /** The same, with its nodes on hosts that a check has wrapped. */
  SimProcess(
      SimHost host,
      Taps taps,
      Configuration first,
      Placement known,
      ControlSettings settings,
      StoreSettings store) {
    this.host = host;
    this.taps = taps;
    this.settings = settings;
    this.store = store;
    start("n" + (host.machine().node() + 1), "", first, known).runStandInsOn(this);
    Loop door = host.newLoop("door");
    host.acceptByFirstFrame(
        frame ->
            calleeOf(frame).map(node -> node.squads().loopFor(withoutName(frame))).orElse(door),
        (link, frame) ->
            calleeOf(frame)
                .map(node -> node.squads().accept(link, withoutName(frame)))
                .orElseGet(() -> closed(link)));
  }

  static int machineOf(String node) {
    return Integer.parseInt(Placement.Node.certifiedAs(node).substring(1)) - 1;
  }

  /** For an agent, which finds a node by the name that it was told. */
  static Dialer dialer(Dialer byMachine) {
    Map<Integer, String> names = new HashMap<>();
    return new Dialer() {
      @Override
      public void learn(int node, String name, String host, int port) {
        names.putIfAbsent(node, name);
      }

      @Override
      public Runnable dial(int node, Loop loop, Consumer<Link> opened, Link.Handler handler) {
        String name = Objects.requireNonNull(names.get(node));
        return byMachine.dial(
            machineOf(name), loop, link -> opened.accept(new NamingLink(link, name)), handler);
      }
    };
  }

  Optional<Node> node(String name) {
    return Optional.ofNullable(running.get(name)).filter(_ -> host.alive()).map(Running::node);
  }

  @Override
  public TakeOverRoom.Meter meter() {
    return () -> reading;
  }

  @Override
  public boolean hasFreePorts(int firstPort) {
    return true;
  }

  @Override
  public void run(String name, String folder, Lineage lineage) {
    var _ = start(name, folder, lineage.first(), lineage.latest().placement());
  }

  @Override
  public void remove(String folder) {
    stop(folder);
  }

  @Override
  public void stop(String folder) {
    running
        .values()
        .removeIf(one -> one.folder.equals(folder) && one.stopped.compareAndSet(false, true));
  }

  private Node start(String name, String folder, Configuration first, Placement known) {
    AtomicBoolean stopped = new AtomicBoolean();
    Supplier<Placement> placement =
        () ->
            node(name)
                .map(node -> node.control().current().placement())
                .filter(now -> now.version() > known.version())
                .orElse(known);
    Ports ports = new Ports(host.peers(), name, runs.merge(first.region(), 1, Integer::sum) - 1);
    Node node =
        new Node(
            taps.around(
                folder.isEmpty() ? host : within(folder, stopped), name, first.region(), known),
            ports.among(placement),
            ports,
            SimNodes.ID,
            first,
            settings,
            store);
    running.put(name, new Running(node, folder, stopped));
    return node;
  }

  private Host within(String folder, AtomicBoolean stopped) {
    Loop timer = host.newLoop("clock");
    WallClock clock = new WallClock(host.clock()::machineMs, timer::monotonicNanos);
    return new Forwarding.ToHost(host) {
      @Override
      public Loop newLoop(String name) {
        return new StoppableLoop(super.newLoop(name), clock, stopped);
      }

      @Override
      public Loop newWorker(String name) {
        return newLoop(name);
      }

      @Override
      public Loop newBackgroundWorker(String name) {
        return newLoop(name);
      }

      @Override
      public Disk disk(String name) {
        return super.disk(
            folder
                + (name.equals(Control.WITNESS_FOLDER) ? "/" : "/" + DataImage.DATA + "/")
                + name);
      }

      @Override
      public WallClock clock() {
        return clock;
      }
    };
  }

  private Optional<Node> calleeOf(byte[] firstFrame) {
    return node(new ByteReader(firstFrame).text());
  }

  private static byte[] withoutName(byte[] firstFrame) {
    ByteReader in = new ByteReader(firstFrame);
    var _ = in.text();
    return in.raw(in.remaining());
  }

  private static Link.Handler closed(Link link) {
    link.close();
    return new Link.Handler() {
      @Override
      public void onFrame(byte[] frame) {}

      @Override
      public void onClose() {}
    };
  }

  private record StoppableLoop(Loop loop, WallClock clock, AtomicBoolean stopped) implements Loop {
    @Override
    public void execute(Runnable task) {
      loop.execute(unlessStopped(task));
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
      return loop.schedule(delayMicros, unlessStopped(task));
    }

    @Override
    public long wallMs() {
      return clock.nowMs();
    }

    @Override
    public long monotonicNanos() {
      return loop.monotonicNanos();
    }

    private Runnable unlessStopped(Runnable task) {
      return () -> {
        if (!stopped.get()) {
          task.run();
        }
      };
    }
  }

  /** Puts the callee's name before the first frame. */
  private static final class NamingLink implements Link {
    private final Link link;
    private final String name;
    private boolean named;

    NamingLink(Link link, String name) {
      this.link = link;
      this.name = name;
    }

    @Override
    public void send(byte[] frame) {
      link.send(named ? frame : new ByteWriter().text(name).raw(frame).toBytes());
      named = true;
    }

    @Override
    public long queuedBytes() {
      return link.queuedBytes();
    }

    @Override
    public byte[] binding() {
      return link.binding();
    }

    @Override
    public void close() {
      link.close();
    }
  }

  /**
   * One node's messages, among those of its machine. Each run of a region's node in one process has
   * its own incarnation, as on real sockets, since that seeds the numbers of its calls.
   */
  private record Ports(Peers machine, String name, int earlierRuns) implements FarPeers {
    private static final String RUN_MARK = "'";

    @Override
    public boolean send(Address node, String topic, byte[] message) {
      return machine.send(
          machineOf(node.name()),
          topic + ">" + node.name(),
          new ByteWriter(message.length + 16)
              .text(name + RUN_MARK.repeat(earlierRuns))
              .raw(message)
              .toBytes());
    }

    @Override
    public void listen(String topic, Loop loop, FarPeers.Receiver receiver) {
      machine.listen(
          topic + ">" + name,
          loop,
          (_, incarnation, message) -> {
            ByteReader in = new ByteReader(message);
            String run = in.text();
            String sender = run.replace(RUN_MARK, "");
            receiver.receive(
                sender, incarnation + run.length() - sender.length(), in.raw(in.remaining()));
          });
    }

    Peers among(Supplier<Placement> placement) {
      int self = placement.get().indexOf(name);
      return new Peers() {
        @Override
        public int self() {
          return self;
        }

        @Override
        public String nameOf(int node) {
          return node < placement.get().nodes().size()
              ? placement.get().nodes().get(node).name()
              : "a new node";
        }

        @Override
        public long incarnation() {
          return machine.incarnation() + earlierRuns;
        }

        @Override
        public boolean send(int node, String topic, byte[] message) {
          return isInService(node)
              && Ports.this.send(new Address(nameOf(node), "", 0), topic, message);
        }

        @Override
        public void listen(String topic, Loop loop, Peers.Receiver receiver) {
          Ports.this.listen(
              topic,
              loop,
              (sender, incarnation, message) -> {
                int node = placement.get().indexOf(sender);
                if (isInService(node)) {
                  receiver.receive(node, incarnation, message);
                }
              });
        }

        private boolean isInService(int node) {
          List<Placement.Node> nodes = placement.get().nodes();
          return node >= 0 && node < nodes.size() && !nodes.get(node).isRevoked();
        }
      };
    }
  }
}
