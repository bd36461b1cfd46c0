package jigsaw.node.http;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.HeldPorts;
import jigsaw.local.NewFolders;
import jigsaw.net.FileDisk;
import jigsaw.net.NettyHost;
import jigsaw.node.backup.FreezableHost;
import jigsaw.node.http.request.ScriptedNode;
import jigsaw.regions.reads.FarCalls;
import jigsaw.wire.Placement;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.Point;

/** Three real HTTP servers, with a cluster's own keys, over scripted nodes. */
public final class ScriptedCluster implements AutoCloseable {
  private static final Point SITE = new GeometryFactory().createPoint(new Coordinate(1, 1));
  public static final Mission MISSION =
      new Mission(
          "m",
          1,
          0,
          Mission.NO_END,
          10_000,
          30,
          List.of(
              new AgentSpec("d 1&é", "s", "r", null, 20, List.of(), 0, 5, AgentSpec.NO_AREA, "")),
          List.of(),
          List.of(
              new RuleSpec(
                  "jigsaw",
                  "collection",
                  RuleSpec.Scope.REACH,
                  List.of(new PlaceSpec("site-1", SITE, 0)),
                  10_000,
                  List.of("imagery"))));

  public final ClusterFolder folder;
  public final ClusterClient client;
  public final List<ScriptedNode> nodes = Stream.generate(ScriptedNode::new).limit(3).toList();
  private final Map<Integer, HttpApi> running = new TreeMap<>();
  private final HeldPorts ports = new HeldPorts();
  private final Mission mission;

  public ScriptedCluster(Path temp) {
    this(temp, MISSION);
  }

  public ScriptedCluster(Path temp, Mission mission) {
    this.mission = mission;
    List<Placement.Node> places = Stream.of("n1", "n2", "n3").map(this::place).toList();
    folder =
        NewFolders.ofCluster(temp.resolve("c"), mission, PlacementPlanner.plan(mission, places, 1));
    client = new ClusterClient(folder);
    IntStream.range(0, 3).forEach(this::start);
  }

  private Placement.Node place(String name) {
    return new Placement.Node(name, "local", "127.0.0.1", 0, 0, ports.take());
  }

  public static Verdict.Subject window(int index) {
    return new Verdict.Subject(0, 0, index * 10_000L, (index + 1) * 10_000L);
  }

  public static Verdict clear(int window) {
    return Verdict.clear(window(window), false);
  }

  public void start(int node) {
    running.put(
        node,
        new HttpApi(
            folder.node(node),
            nodes
                .get(node)
                .services(
                    new Configuration(mission, folder.placement()),
                    name -> new FileDisk(folder.node(node).data().resolve(name))),
            FarCalls.NONE,
            new FreezableHost(new NettyHost(folder.path()), folder.path())));
  }

  public void stop(int node) {
    Objects.requireNonNull(running.remove(node)).close();
  }

  /** Leaves one node ready, so that the client tries it first. */
  public void prefer(int node) {
    IntStream.range(0, 3).filter(n -> n != node).forEach(n -> nodes.get(n).awaited = List.of("x"));
  }

  @Override
  public void close() {
    running.values().forEach(HttpApi::close);
    ports.close();
  }
}
