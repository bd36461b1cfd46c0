package jigsaw.system;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import jigsaw.agent.Agent;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.host.sim.World;
import jigsaw.wire.Placement;

/** Plays a short mission, and keeps what this version leaves on a node's disk and in a spool. */
final class ReleaseFixture {
  /** By then the run is over. */
  static final long LENGTH_MS = 120_000;

  static final String REASON = "to leave an audit entry";

  private final Mission mission = Posts.mission(1, World.START_MS, Mission.NO_END);
  private final Placement placement =
      PlacementPlanner.plan(
          mission,
          IntStream.range(0, StoredRun.NODES).mapToObj(SimulatedOperations::at).toList(),
          1);
  private final StoredRun run = new StoredRun(new Configuration(mission, placement));
  private final StoredRun.Fleet fleet = run.startAgents();

  private ReleaseFixture() {}

  static void write(Path zip) throws IOException {
    Files.deleteIfExists(zip);
    try (FileSystem files = FileSystems.newFileSystem(zip, Map.of("create", "true"))) {
      new ReleaseFixture().play(files.getPath("/"));
    }
  }

  private void play(Path to) throws IOException {
    run.startNodes();
    hover(25);
    record(agent -> Event.collect(now(), inside(), Posts.LON_E7, Posts.KINDS.get(agent), "post-0"));
    record(_ -> Event.emit(now(), inside(), Posts.LON_E7, 30));
    hover(10);
    // Recovery turns the journal into a segment and an index.
    run.world.machine(0).restart();
    hover(10);
    String newKey = Posts.key(Posts.CREW).publicBase64();
    run.await(
        run.node()
            .administration()
            .commit(
                new Order("1", "a test", "key-rotate", REASON),
                KeyChanges.rotate(Map.of("a0", newKey), 86_400_000)));
    hover(10);
    run.world.runFor(1500);
    Files.write(to.resolve("evidence.jsonl"), run.evidence());
    Files.write(to.resolve("feed.jsonl"), run.feed());

    run.world.machines().subList(0, StoredRun.NODES).forEach(machine -> machine.crash());
    Files.write(to.resolve("unsent.jsonl"), hover(12));
    run.world.runFor(1500);
    StoredRun.save(run.world.machine(0), to.resolve("data"));
    StoredRun.save(run.robots, to.resolve("robot"));
    Files.write(to.resolve("mission.bin"), MissionCodec.encode(mission));
    ByteWriter out = new ByteWriter();
    placement.write(out);
    Files.write(to.resolve("placement.bin"), out.toBytes());
  }

  private List<String> hover(int seconds) {
    List<String> lines = new ArrayList<>();
    for (int second = 0; second < seconds; second++) {
      lines.addAll(record(_ -> Event.position(now(), Posts.outsideLatE7(0), Posts.LON_E7)));
    }
    return lines;
  }

  /** Each agent records one event, and a second passes. */
  private List<String> record(IntFunction<Event> eventOf) {
    List<String> lines = new ArrayList<>();
    fleet
        .loop()
        .execute(
            () -> {
              for (Agent agent : fleet.group().agents()) {
                Event numbered = agent.record(eventOf.apply(agent.index()));
                lines.add(run.line(agent.index(), Objects.requireNonNull(numbered)));
              }
            });
    run.world.runFor(1000);
    return lines;
  }

  private long now() {
    return run.world.wallMs();
  }

  private static int inside() {
    return Posts.latE7(0);
  }
}
