package jigsaw.shard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import jigsaw.check.Checker;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.Marker;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/** Two agents, of different squads, stand at each of a few posts that are far apart. */
public final class PostedFleet implements EventSource {
  public static final int POSTS = 6;
  static final int SITES = 0;
  static final int ZONES = 1;
  static final long WINDOW_MS = 1000;
  private static final int LON_E7 = 10_000_000;

  final Mission mission;
  public final Rulebook rules;
  final List<List<Event>> logs = new ArrayList<>();
  final List<List<Marker>> markers = new ArrayList<>();
  final Set<Integer> jammed = new TreeSet<>();
  private final List<DigestChain> chains = new ArrayList<>();

  public PostedFleet(long startsMs, int windows) {
    this(startsMs, windows, List.of("x", "y"));
  }

  /** Each post has one agent of each of these squads. */
  PostedFleet(long startsMs, int windows, List<String> squads) {
    GeometryFactory shapes = new GeometryFactory();
    List<AgentSpec> agents = new ArrayList<>();
    List<PlaceSpec> sites = new ArrayList<>();
    List<PlaceSpec> zones = new ArrayList<>();
    for (int post = 0; post < POSTS; post++) {
      Geometry point = shapes.createPoint(new Coordinate(LON_E7, latE7(post)));
      Envelope box = point.getEnvelopeInternal();
      box.expandBy(10_000);
      sites.add(new PlaceSpec("site-" + post, point, 0));
      zones.add(new PlaceSpec("zone-" + post, shapes.toGeometry(box), 100));
      for (String kind : squads) {
        agents.add(
            new AgentSpec(
                kind + post,
                "squad-" + kind,
                "region-" + kind,
                new Fix(startsMs, latE7(post), LON_E7),
                1,
                List.of(kind),
                100,
                AgentSpec.UNLIMITED,
                AgentSpec.NO_AREA,
                ""));
        logs.add(new ArrayList<>());
        markers.add(new ArrayList<>());
        chains.add(new DigestChain(WINDOW_MS));
      }
    }
    List<RuleSpec> specs =
        List.of(
            new RuleSpec(
                "jigsaw", "collection", RuleSpec.Scope.REACH, sites, 2000, List.of("x", "y")),
            new RuleSpec("radio", "budget", RuleSpec.Scope.REACH, zones, 2000, List.of()));
    mission =
        new Mission(
            "posts",
            1,
            startsMs,
            startsMs + windows * WINDOW_MS,
            WINDOW_MS,
            30,
            agents,
            List.of(),
            specs);
    rules = new Rulebook(mission);
  }

  public Mission mission() {
    return mission;
  }

  static int latE7(int post) {
    return 500_000_000 + post * 1_000_000;
  }

  /** The agent collects its kind at a post, which is beyond its limits unless it is its own. */
  void collect(int agent, int post, long timeMs) {
    record(
        agent,
        Event.collect(timeMs, latE7(post), LON_E7, agent % 2 == 0 ? "x" : "y", "site-" + post));
  }

  void emit(int agent, long amount, long timeMs) {
    record(agent, Event.emit(timeMs, latE7(agent / rules.roster().squadCount()), LON_E7, amount));
  }

  /** Marks every window that has ended. */
  void advanceTo(long timeMs) {
    for (int agent = 0; agent < logs.size(); agent++) {
      List<Marker> marked = markers.get(agent);
      for (long window = mission.firstWindow() + marked.size();
          window <= mission.lastWindow() && mission.endOf(window) <= timeMs;
          window++) {
        marked.add(
            new Marker(
                agent,
                window,
                logs.get(agent).size(),
                chains.get(agent).close(),
                true,
                new byte[Marker.SIGNATURE_BYTES]));
      }
    }
  }

  /** What one process makes of the whole trace. */
  List<Verdict> checked() {
    List<Map.Entry<Integer, Event>> trace = new ArrayList<>();
    for (int agent = 0; agent < logs.size(); agent++) {
      for (Event event : logs.get(agent)) {
        trace.add(Map.entry(agent, event));
      }
    }
    trace.sort(Comparator.comparingLong(line -> line.getValue().timeMs()));
    List<Verdict> verdicts = new ArrayList<>();
    Checker checker = new Checker(mission, verdicts::add);
    trace.forEach(line -> checker.accept(line.getKey(), line.getValue()));
    checker.finish();
    return verdicts;
  }

  @Override
  public EventBatch read(int agent, long fromSeq, long throughSeq) {
    List<Event> log = logs.get(agent);
    return new EventBatch(
        agent, List.copyOf(log.subList((int) fromSeq - 1, (int) Math.min(log.size(), throughSeq))));
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    if (!logs.get(agent).isEmpty()) {
      batches.accept(read(agent, 1, Long.MAX_VALUE));
    }
  }

  private void record(int agent, Event event) {
    advanceTo(event.timeMs());
    Event numbered = event.stamped(logs.get(agent).size() + 1L, event.timeMs());
    logs.get(agent).add(numbered);
    chains.get(agent).add(numbered);
  }
}
