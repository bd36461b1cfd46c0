package jigsaw.swarm.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import jigsaw.client.ClusterClient;
import jigsaw.client.NodeFolder;
import jigsaw.judge.Run;
import jigsaw.swarm.bench.machine.Clock;
import jigsaw.swarm.bench.machine.FaultEvent;
import jigsaw.swarm.bench.machine.FaultyClock;
import jigsaw.swarm.bench.machine.FaultyHost;
import jigsaw.swarm.bench.machine.Folders;
import jigsaw.swarm.bench.machine.NodeFault;
import jigsaw.swarm.bench.machine.PeerLinks;

/** Inflicts a run's faults on its local nodes, each at its time, and undoes them. */
final class FaultInjector implements AutoCloseable {
  private static final String DISK_FAULTS = "disk-faults";

  private static final String CLOCK_FAULTS = "clock-faults";
  private static final long CLOCK_ERROR_MS = 10_000;

  private interface Undo {
    void run() throws IOException, InterruptedException;
  }

  private interface OnNode {
    void run(int node) throws IOException, InterruptedException;
  }

  private final Nodes nodes;
  private final BenchOptions options;
  private final Consumer<String> progress;
  private final PeerLinks links;
  private final List<FaultEvent> moments = Collections.synchronizedList(new ArrayList<>());
  private final List<Run.Lapse> lapses = Collections.synchronizedList(new ArrayList<>());
  private final List<RegionCut> regionCuts = Collections.synchronizedList(new ArrayList<>());
  private final List<String> problems = Collections.synchronizedList(new ArrayList<>());

  private NodeCounters ofTheDead = NodeCounters.NONE;

  FaultInjector(Nodes nodes, BenchOptions options, Consumer<String> progress) {
    links = new PeerLinks(options::delayMs);
    this.options = options;
    this.nodes = nodes;
    this.progress = progress;
  }

  /** Changes the nodes' settings as the faults need, before the nodes start. */
  void prepare(List<NodeFault> faults) throws IOException {
    var placed = nodes.folder().placement().nodes();
    for (int node = 0; node < placed.size(); node++) {
      NodeFolder folder = nodes.folder().node(node);
      int caller = node;
      boolean cuts = faults.stream().anyMatch(fault -> fault.kind().needsPeerLinks());
      List<String> settings =
          new ArrayList<>(
              links.layFrom(node, placed, called -> cuts || options.delayMs(caller, called) > 0));
      faults.stream()
          .filter(fault -> fault.kind() == NodeFault.Kind.DEAD)
          .forEach(fault -> settings.add("replace_after_s=" + Math.ceilDiv(fault.lastsMs(), 1000)));
      Files.write(folder.settingsFile(), settings, StandardOpenOption.APPEND);
      if (faults.stream().anyMatch(fault -> fault.kind().needsFaultyClock())) {
        setClock(node, 0);
        String option = "-D" + FaultyClock.PROPERTY + "=" + CLOCK_FAULTS;
        Files.write(folder.jvmOptions(), List.of(option), StandardOpenOption.APPEND);
      }
      if (faults.stream().anyMatch(fault -> fault.kind().needsFaultyDisk())) {
        setDisk(node, FaultyHost.State.HEALTHY);
        String option = "-D" + FaultyHost.PROPERTY + "=" + DISK_FAULTS;
        Files.write(folder.jvmOptions(), List.of(option), StandardOpenOption.APPEND);
      }
    }
  }

  /** Waits for the fault's time, inflicts it, and returns once it is undone. */
  void inflict(NodeFault fault, long liveFromMs, Operator operator)
      throws IOException, InterruptedException {
    Clock.sleepUntil(liveFromMs + fault.afterMs());
    if (fault.kind().kills()) {
      remember(NodeCounters.read(operator.client(), fault.nodes()));
    }
    long fromMs = note(fault.label());
    Undo undo = begin(fault, operator);
    Clock.sleepUntil(liveFromMs + fault.afterMs() + fault.lastsMs());
    note("the end of " + fault.label());
    undo.run();
    long toMs = System.currentTimeMillis();
    if (fault.suspendsPromptness()) {
      lapses.add(fault.lapse(fromMs, toMs));
    } else if (fault.kind() == NodeFault.Kind.REGION) {
      regionCuts.add(new RegionCut(nodes.folder().mission(), fromMs, toMs));
    }
  }

  synchronized Testbed.Faults record() {
    return new Testbed.Faults(
        List.copyOf(moments),
        List.copyOf(lapses),
        List.copyOf(regionCuts),
        List.copyOf(problems),
        ofTheDead);
  }

  @Override
  public void close() {
    links.close();
  }

  private Undo begin(NodeFault fault, Operator operator) throws IOException, InterruptedException {
    List<Integer> hit = fault.nodes();
    return switch (fault.kind()) {
      case KILL -> whileDown(hit, _ -> {});
      case EMPTY -> whileDown(hit, node -> Folders.delete(data(node)));
      case CORRUPT_EVIDENCE -> whileDown(hit, node -> Folders.corrupt(data(node), "stripe-"));
      case CORRUPT_CHECKPOINT -> whileDown(hit, node -> Folders.corrupt(data(node), "folds-"));
      case CORRUPT_LEDGER -> whileDown(hit, node -> Folders.corrupt(data(node), "ledger-"));
      case CORRUPT_RAFT -> whileDown(hit, node -> Folders.corrupt(data(node), "raft-"));
      case OLD -> {
        whileDown(hit, node -> Folders.copy(data(node), backup(node))).run();
        yield () -> whileDown(hit, this::restoreBackup).run();
      }
      case DEAD -> {
        each(hit, nodes::destroy);
        Clock.sleepUntil(System.currentTimeMillis() + fault.lastsMs() / 2);
        if (ClusterClient.connect(nodes.folder()).status().path("short_of_copies").isEmpty()) {
          problems.add("status showed nothing short of copies after " + fault.label());
        }
        yield () -> {};
      }
      case PAUSE -> {
        each(hit, node -> nodes.signal(node, "STOP"));
        yield () -> each(hit, node -> nodes.signal(node, "CONT"));
      }
      case LOSE -> loseRegion(hit);
      case CUT, REGION, CUT_OFF ->
          links.block((from, to) -> hit.contains(from) != hit.contains(to))::run;
      case MUTE -> links.block((from, to) -> hit.contains(from) && !hit.contains(to))::run;
      case DEAF -> links.block((from, to) -> !hit.contains(from) && hit.contains(to))::run;
      case SLOW_DISK -> withDisks(hit, FaultyHost.State.SLOW);
      case LOW_DISK -> withDisks(hit, FaultyHost.State.LOW);
      case FAST_CLOCK -> withClocks(hit, CLOCK_ERROR_MS);
      case SLOW_CLOCK -> withClocks(hit, -CLOCK_ERROR_MS);
      case FULL_DISK -> {
        Undo freeSpace = withDisks(hit, FaultyHost.State.FULL);
        // A node that cannot write halts, and its supervisor starts it again.
        yield () -> {
          freeSpace.run();
          Thread.sleep(200);
          startTogether(hit);
        };
      }
      case STALLED_READER -> operator.stallReaders(hit.size())::run;
    };
  }

  /** The operator orders the take-over when the fault's time is up, and resumes at once. */
  private Undo loseRegion(List<Integer> hit) {
    hit.parallelStream().forEach(nodes::destroy);
    return () ->
        progress.accept(LostRegion.takeOver(nodes.folder(), BenchOptions.regionOf(hit.getFirst())));
  }

  private Undo whileDown(List<Integer> hit, OnNode harm) throws IOException, InterruptedException {
    hit.parallelStream().forEach(nodes::kill);
    each(hit, harm);
    return () -> startTogether(hit);
  }

  private void startTogether(List<Integer> hit) throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Integer>> starts = new ArrayList<>();
      for (int node : hit) {
        starts.add(
            threads.submit(
                () -> {
                  nodes.start(node);
                  return node;
                }));
      }
      for (Future<Integer> start : starts) {
        start.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private Undo withDisks(List<Integer> hit, FaultyHost.State state)
      throws IOException, InterruptedException {
    each(hit, node -> setDisk(node, state));
    return () -> each(hit, node -> setDisk(node, FaultyHost.State.HEALTHY));
  }

  private Undo withClocks(List<Integer> hit, long aheadMs)
      throws IOException, InterruptedException {
    each(hit, node -> setClock(node, aheadMs));
    return () -> each(hit, node -> setClock(node, 0));
  }

  private void setClock(int node, long aheadMs) throws IOException {
    FaultyClock.set(nodes.folder().node(node).path().resolve(CLOCK_FAULTS), aheadMs);
  }

  private synchronized void remember(NodeCounters counters) {
    ofTheDead = ofTheDead.then(counters);
  }

  private void setDisk(int node, FaultyHost.State state) throws IOException {
    state.writeTo(nodes.folder().node(node).path().resolve(DISK_FAULTS));
  }

  private void restoreBackup(int node) throws IOException {
    Folders.delete(data(node));
    Files.move(backup(node), data(node));
  }

  private Path data(int node) {
    return nodes.folder().node(node).data();
  }

  private Path backup(int node) {
    return data(node).resolveSibling("old-data");
  }

  private static void each(List<Integer> hit, OnNode action)
      throws IOException, InterruptedException {
    for (int node : hit) {
      action.run(node);
    }
  }

  private long note(String what) {
    FaultEvent moment = new FaultEvent(what, System.currentTimeMillis());
    moments.add(moment);
    progress.accept(what);
    return moment.atMs();
  }
}
