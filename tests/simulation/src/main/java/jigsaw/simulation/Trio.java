package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Selection;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Run;
import jigsaw.node.roles.Node;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Cursor;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes of a {@link GrowthRun} that are, or are to become, a region, and a reader of their
 * feed.
 */
final class Trio {
  private static final long TURN_MS = 1000;

  /** A record, and the feed's position after it. */
  record Read(Run.Seen seen, long position) {}

  private final Stage stage;
  private final int firstMachine;
  private final Map<Integer, SimProcess> processes = new TreeMap<>();
  private final List<Read> feed = new ArrayList<>();

  /** What the nodes' folders hold. They run nothing before they have one. */
  private @Nullable Placement known;

  Trio(Stage stage, Configuration first) {
    this.stage = stage;
    firstMachine = stage.world().machines().size();
    for (int machine : machines()) {
      JournalTap tap = new JournalTap(stage, machine);
      stage
          .world()
          .addMachine()
          .boot(
              host -> {
                if (known != null) {
                  processes.put(
                      machine,
                      new SimProcess(
                          host,
                          (own, _, _, _) -> tap.around(own),
                          first,
                          known,
                          stage.setup().control(),
                          stage.setup().store()));
                }
              });
    }
  }

  static Placement.Node nodeOn(int machine) {
    return new Placement.Node("n" + (machine + 1), "", "host-" + machine, 1, 2, 3);
  }

  List<Integer> machines() {
    return List.of(firstMachine, firstMachine + 1, firstMachine + 2);
  }

  void start(Placement placement) {
    known = placement;
    machines().forEach(machine -> stage.world().machine(machine).restart());
  }

  List<Node> running() {
    return processes.entrySet().stream()
        .flatMap(one -> one.getValue().node(nodeOn(one.getKey()).name()).stream())
        .toList();
  }

  Optional<Node> any() {
    List<Node> nodes = running();
    return nodes.stream().skip(stage.random().nextInt(Math.max(1, nodes.size()))).findFirst();
  }

  Optional<Configuration> latest() {
    return running().stream()
        .map(node -> node.control().current())
        .max(Comparator.comparingLong(Configuration::revision));
  }

  /** What keeps a node from serving; empty if nothing. */
  String awaited() {
    return running().size() < 3
        ? "a node is down"
        : running().stream()
            .flatMap(node -> node.awaited().stream())
            .map(what -> machines() + ": " + what)
            .findFirst()
            .orElse("");
  }

  List<Read> feed() {
    return feed;
  }

  /** Follows the feed from there on, and keeps changing node. */
  void readAfter(long position) {
    Optional<Feed> opened =
        any()
            .map(
                node ->
                    node.missionTier().queries().feed(new Cursor(SimNodes.ID, List.of(position))));
    AtomicLong reached = new AtomicLong(position);
    AtomicBoolean left = new AtomicBoolean();
    opened.ifPresent(pages -> read(pages, reached, left));
    stage
        .world()
        .after(
            TURN_MS,
            () -> {
              left.set(true);

              readAfter(reached.get());
            });
  }

  private void read(Feed pages, AtomicLong reached, AtomicBoolean left) {
    var _ =
        pages
            .next()
            .thenAccept(
                page -> {
                  if (!left.get()) {
                    for (Feed.Item item : page.items()) {
                      reached.set(item.cursor().positions().getFirst());
                      feed.add(
                          new Read(
                              new Run.Seen(stage.world().wallMs() + 1.0, item.verdict()),
                              reached.get()));
                      stage.invariantChecker().note("read", machines() + " " + item.verdict());
                    }
                    read(pages, reached, left);
                  }
                });
  }

  /** All present verdicts. It never completes if a node or the shard is away. */
  CompletableFuture<List<Verdict>> verdicts() {
    return any()
        .map(node -> rest(node.missionTier().queries().verdicts(Selection.ALL), new ArrayList<>()))
        .orElseGet(CompletableFuture::new);
  }

  private static CompletableFuture<List<Verdict>> rest(VerdictScan scan, List<Verdict> found) {
    return scan.next()
        .thenCompose(
            page -> {
              found.addAll(page.verdicts());
              if (!page.unavailable().isEmpty()) {
                return new CompletableFuture<>();
              }
              return page.last() ? CompletableFuture.completedFuture(found) : rest(scan, found);
            });
  }
}
