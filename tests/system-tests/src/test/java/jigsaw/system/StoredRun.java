package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.Trouble;
import jigsaw.agent.mission.Member;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.feed.Feed;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Rulebook;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.files.trace.TraceWriter;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import jigsaw.wire.GroupSettings;

/** Simulated machines whose disks can be saved as real files, and loaded from them. */
final class StoredRun {
  static final int NODES = 3;

  /** Often enough that a short run leaves snapshots. */
  private static final ControlSettings SETTINGS =
      new ControlSettings(60_000, new GroupSettings(50, 20));

  final World world = new World(1);
  final Machine robots;
  final List<Trouble> troubles = new ArrayList<>();
  private final Configuration first;
  private final Map<Integer, Node> nodes = new TreeMap<>();

  /** Real agents with one spool. */
  record Fleet(AgentGroup group, Loop loop) {}

  StoredRun(Configuration first) {
    this.first = first;
    IntStream.range(0, NODES).forEach(_ -> world.addMachine());
    robots = world.addMachine();
  }

  void startNodes() {
    for (Machine machine : world.machines().subList(0, NODES)) {
      machine.boot(
          host -> {
            Node node = new Node(host, host.peers(), 1, first, SETTINGS, StoreSettings.DEFAULT);
            host.acceptByFirstFrame(node.squads()::loopFor, node.squads()::accept);
            nodes.put(machine.node(), node);
          });
    }
    await(() -> nodes.values().stream().allMatch(node -> node.awaited().isEmpty()));
  }

  Fleet startAgents() {
    Loop loop = robots.host().newLoop("agents");
    List<Member> members =
        agents().mapToObj(i -> new Member(i, Posts.key(i), robots.host().dialer())).toList();
    var setup =
        new AgentGroup.Setup(
            new Rulebook(first.mission()), first.placement(), AgentSettings.DEFAULT, loop::wallMs);
    AgentGroup group = new AgentGroup(robots.host(), loop, "spool", setup, members, troubles::add);
    loop.execute(() -> group.start(0));
    return new Fleet(group, loop);
  }

  /** The node whose disk is kept. */
  Node node() {
    return Objects.requireNonNull(nodes.get(0));
  }

  /** All durable events, as trace lines. */
  List<String> evidence() {
    List<String> lines = new ArrayList<>();
    for (int agent : agents().toArray()) {
      List<Event> page = eventsFrom(agent, 1);
      while (!page.isEmpty()) {
        page.forEach(event -> lines.add(line(agent, event)));
        page = eventsFrom(agent, page.getLast().seq() + 1);
      }
    }
    return lines;
  }

  String line(int agent, Event event) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (TraceWriter writer = new TraceWriter(bytes, first.mission())) {
      writer.writeEvidence(agent, event);
    }
    return bytes.toString(StandardCharsets.UTF_8).strip();
  }

  /** The feed so far. The times of decision tell a record that was kept from one made again. */
  List<String> feed() {
    VerdictJson json = new VerdictJson(first.mission());
    var queries = node().missionTier().queries();
    Feed feed = queries.feed(queries.start());
    List<String> lines = new ArrayList<>();
    List<Feed.Item> page = await(feed.next()).items();
    while (!page.isEmpty()) {
      for (Feed.Item item : page) {
        lines.add(json.toJson(item.verdict(), null).put("decided", item.decidedMs()).toString());
      }
      page = await(feed.next()).items();
    }
    return lines;
  }

  static void save(Machine machine, Path to) throws IOException {
    machine.boot(_ -> {}).restart();
    for (String folder : machine.disk().folderNames()) {
      Disk disk = machine.host().disk(folder);
      for (String name : disk.list()) {
        Path file = Files.createDirectories(to.resolve(folder)).resolve(name);
        Files.write(file, Objects.requireNonNull(disk.readAll(name)));
      }
    }
  }

  static void load(Path from, Machine machine) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        Disk disk = machine.host().disk(from.relativize(file.getParent()).toString());
        disk.replace(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
  }

  void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 30_000)).as("met in time").isTrue();
  }

  <T> T await(CompletableFuture<T> future) {
    await(future::isDone);
    return future.join();
  }

  private List<Event> eventsFrom(int agent, long seq) {
    return ((EvidencePage.Events) await(node().squads().evidence(agent, seq))).events();
  }

  private IntStream agents() {
    return IntStream.range(0, first.mission().agents().size());
  }
}
