package jigsaw.swarm.generate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.mission.Names;
import jigsaw.files.text.InputException;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import jigsaw.files.trace.TraceWriter;
import jigsaw.swarm.generate.fleet.Cell;
import jigsaw.swarm.generate.fleet.FieldFault;
import jigsaw.swarm.generate.fleet.Fleet;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.WorkArea;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.generate.fleet.Zone;
import tools.jackson.core.JacksonException;

/**
 * A generated mission and its trace. Making one plans routes, tasks and jams; events are made only
 * as a trace is read. It may be shared between threads, each with its own trace.
 */
public final class Scenario {
  public static final String PLANTED_FILE_NAME = "planted.jsonl";
  static final int LOSSY_DELAY_MS = 40;
  static final double LOSSY_LOSS = 0.01;
  private static final long FLAP_EVERY_MS = 800;

  /** Making an agent's events several at a time fetches its state less often. */
  private static final int EVENTS_PER_SLICE = 8;

  private final Workload workload;
  private final Fleet fleet;
  private final List<PlannedAgent> members;
  private final List<Route> routes;
  private final Budgets budgets;
  private final Mission mission;
  private final List<Planted> planted;
  private final List<Outage> outages;

  public Scenario(Workload workload) {
    this.workload = workload;
    SplittableRandom random = new SplittableRandom(workload.seed());
    fleet = new Fleet(workload, random.split());
    Jamming jamming = new Jamming(workload, fleet, random.split());
    if (workload.preset().hasFieldFaults()) {
      FieldFaults.plan(workload, jamming.startsMs(), fleet, random.split());
    }
    List<Planted> tasks = new Planter(workload, fleet, jamming, random.split()).plant();
    members = fleet.members;
    routes = members.stream().map(member -> Router.plan(member, workload)).toList();
    outages = jamming.fill(routes);
    budgets = new Budgets(workload, jamming.startsMs(), fleet, routes, tasks);
    Mission plain = new MissionMaker(fleet, budgets).make(workload, jamming.startsMs(), routes);
    List<Planted> all = new ArrayList<>(tasks);
    mission =
        switch (workload.preset()) {
          case RULES -> new RuleForms(plain, members, all).add();
          case SEPARATION -> SeparationTasks.addRules(plain, fleet);
          case SHORTFALL -> ShortfallTasks.addRules(plain, fleet, all);
          case SEQUENCE -> new SequenceTasks(fleet).addRule(plain);
          default -> plain;
        };
    planted = all.stream().sorted(Comparator.comparingLong(Planted::atMs)).toList();
  }

  /** The agents from this one on go dark and then replay. It is the fleet's size if none does. */
  public static int firstDarkAgent(Workload workload) {
    SplittableRandom random = new SplittableRandom(workload.seed());
    Outage dark = new Jamming(workload, new Fleet(workload, random.split()), random.split()).dark();
    return dark == null ? workload.agents() : dark.agents().getFirst();
  }

  public Workload workload() {
    return workload;
  }

  /** The mission, without keys. */
  public Mission mission() {
    return mission;
  }

  /** The attacks and near misses, in time order. */
  public List<Planted> planted() {
    return planted;
  }

  /** The jams, in the order that they begin. All end before the mission does. */
  public List<Outage> outages() {
    return outages;
  }

  /** The agents that are dark from start to end. */
  public Set<Integer> neverHeard() {
    return members.stream()
        .filter(
            member ->
                member.fieldFaults.stream().anyMatch(one -> one.kind() == FieldFault.Kind.DARK))
        .map(member -> member.index)
        .collect(Collectors.toSet());
  }

  /** What the robots really broke. It goes through every action, so it takes as long as a trace. */
  public List<TrueBreach> trueBreaches() {
    return fleet.areas.parallelStream()
        .map(area -> new TrueBreaches(mission, area, fleet.wholeZoneOf(area)))
        .flatMap(breaches -> breaches.find(this::deeds, routes).stream())
        .toList();
  }

  /** Some agents, and for each rule the places at which only they work. */
  public record Part(List<Integer> agents, List<List<Integer>> places) {}

  /** The work area with the median number of agents, or the smaller of two. */
  public Part middlingArea() {
    WorkArea area =
        fleet.areas.stream()
            .sorted(Comparator.comparingInt(each -> each.members.size()))
            .toList()
            .get((fleet.areas.size() - 1) / 2);
    return new Part(
        area.members.stream().map(member -> member.index).toList(),
        List.of(
            area.sites.stream().map(site -> site.index).toList(),
            area.zones.stream().map(Zone::index).toList(),
            area.cells.stream().map(Cell::index).toList()));
  }

  public TraceSource trace() {
    return trace(agent -> true);
  }

  /** Exactly the lines of the whole trace that concern these agents. */
  public TraceSource trace(IntPredicate agents) {
    double periodMs = 1000 / workload.eventsPerS();
    int sliceMs = (int) Math.ceil(Math.max(periodMs, Math.min(1000, EVENTS_PER_SLICE * periodMs)));
    return new MergedLogs(
        logs(agents), links(agents), mission.startsMs(), mission.endsMs(), sliceMs);
  }

  /** The same lines in order for each agent and link, but among them only from slice to slice. */
  public TraceSource bursts(IntPredicate agents, int sliceMs) {
    return new BurstLogs(
        logs(agents), links(agents), mission.startsMs(), mission.endsMs(), sliceMs);
  }

  /** The logs of these agents, in the roster's order. Each may be read by its own thread. */
  public List<EventLog> logs(IntPredicate agents) {
    return members.stream()
        .filter(member -> agents.test(member.index))
        .<EventLog>map(
            member ->
                workload.preset().hasFieldFaults()
                    ? new FieldLog(member, deeds(member), mission.tolerance(), workload.preset())
                    : deeds(member))
        .toList();
  }

  private GeneratedLog deeds(PlannedAgent member) {
    return new GeneratedLog(
        member, routes.get(member.index), budgets, mission.startsMs(), workload);
  }

  private List<TraceLine.LinkChange> links(IntPredicate agents) {
    return links().stream()
        .map(link -> link.withAgents(link.agents().stream().filter(agents::test).toList()))
        .filter(link -> !link.agents().isEmpty())
        .toList();
  }

  /** Writes the mission's files, the planted tasks and the workload; returns the mission file. */
  public Path writeMission(Path folder) {
    Path missionFile = MissionFiles.write(mission, folder);
    workload.write(folder.resolve(Workload.FILE_NAME));
    Names names = new Names(mission);
    Path file = folder.resolve(PLANTED_FILE_NAME);
    try {
      Files.write(file, planted.stream().map(task -> task.toJson(names)).toList());
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    }
    return missionFile;
  }

  /** Writes the whole trace, gzipped if the name ends in .gz, and returns its number of lines. */
  public long writeTrace(Path file) {
    return writeTrace(file, line -> {});
  }

  /** The same, showing each line to {@code watcher}. */
  public long writeTrace(Path file, Consumer<TraceLine> watcher) {
    long lines = 0;
    try (TraceSource trace = trace();
        TraceWriter out = TraceWriter.create(file, mission)) {
      for (TraceLine line = trace.next(); line != null; line = trace.next()) {
        out.write(line);
        watcher.accept(line);
        lines++;
      }
    } catch (JacksonException e) {
      throw new InputException(file.toString(), 0, e.getOriginalMessage());
    }
    return lines;
  }

  /** In time order. A jam that begins as an agent's last one ends comes after that end. */
  public List<TraceLine.LinkChange> links() {
    List<TraceLine.LinkChange> links = new ArrayList<>();
    if (hasLossyLinks()) {
      Set<Integer> dark = neverHeard();
      links.add(
          up(
              mission.startsMs(),
              members.stream()
                  .map(member -> member.index)
                  .filter(agent -> !dark.contains(agent))
                  .toList()));
    }
    if (workload.preset() == Preset.RECONNECT) {
      long atMs = workload.liveFromMs() + workload.durationMs() / 4 * 3;
      links.add(
          TraceLine.LinkChange.of(
              atMs, TraceLine.Effect.RESET, members.stream().map(member -> member.index).toList()));
    }
    for (Outage outage : outages) {
      links.add(TraceLine.LinkChange.of(outage.fromMs(), TraceLine.Effect.JAM, outage.agents()));
      links.add(up(outage.toMs(), outage.agents()));
      for (int flap = 0; outage.replay() && flap < flaps(); flap++) {
        long atMs = outage.toMs() + (flap + 1) * FLAP_EVERY_MS;
        links.add(TraceLine.LinkChange.of(atMs, TraceLine.Effect.JAM, outage.agents()));
        if (flap % 2 == 0) {
          links.add(TraceLine.LinkChange.of(atMs + 1, TraceLine.Effect.RESET, outage.agents()));
        }
        links.add(up(atMs + FLAP_EVERY_MS / 2, outage.agents()));
      }
    }
    members.forEach(member -> member.fieldFaults.forEach(one -> addLinks(member, one, links)));
    links.sort(Comparator.comparingLong(TraceLine::timeMs));
    return links;
  }

  private void addLinks(
      PlannedAgent member, FieldFault fieldFault, List<TraceLine.LinkChange> links) {
    TraceLine.Effect effect =
        switch (fieldFault.kind()) {
          case NO_FIX -> null;
          case PAUSE -> TraceLine.Effect.PAUSE;
          case REBOOT, CRASH, BATTERY_SWAP -> TraceLine.Effect.DOWN;
          case DARK -> TraceLine.Effect.JAM;
        };
    if (effect != null) {
      links.add(TraceLine.LinkChange.of(fieldFault.fromMs(), effect, List.of(member.index)));
      if (fieldFault.kind() != FieldFault.Kind.DARK) {
        links.add(up(fieldFault.toMs(), List.of(member.index)));
      }
    }
  }

  private boolean hasLossyLinks() {
    return workload.preset().hasLossyLinks();
  }

  /** How often the replaying squad's links fail again, as far as the mission lasts. */
  private long flaps() {
    return workload.preset() == Preset.FLAPPING
        ? Math.min(8, workload.durationMs() / 5 / FLAP_EVERY_MS)
        : 0;
  }

  private TraceLine.LinkChange up(long timeMs, List<Integer> agents) {
    return hasLossyLinks()
        ? new TraceLine.LinkChange(
            timeMs, TraceLine.Effect.UP, agents, LOSSY_DELAY_MS, 0, 0, LOSSY_LOSS)
        : TraceLine.LinkChange.of(timeMs, TraceLine.Effect.UP, agents);
  }
}
