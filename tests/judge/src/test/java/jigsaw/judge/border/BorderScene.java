package jigsaw.judge.border;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.SummedZone;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;

/**
 * {@link Borderland} under the default tolerance, with robots that give a fix each second and sign
 * each window. Its w-2 and e-2 start 30 m from the places named "border", which belong to west.
 */
final class BorderScene {
  static final int SITE = 0;
  static final int ZONE = 1;
  static final int CELL = 2;

  final StagedRegions world;
  final StagedRegion west;
  final StagedRegion east;
  private final Map<String, Flyer> robots = new TreeMap<>();

  BorderScene() {
    this(mission(), UnaryOperator.identity());
  }

  /** {@code atFirst} takes out of each slice what a later order is to add. */
  BorderScene(Mission mission, UnaryOperator<Mission> atFirst) {
    this(new MissionSplit(mission, Borderland.REGIONS), atFirst);
  }

  BorderScene(MissionSplit split, UnaryOperator<Mission> atFirst) {
    world =
        new StagedRegions(
            split.whole(),
            Borderland.REGIONS.stream().map(split::slice).map(atFirst).toList(),
            () -> 2,
            new Random(1));
    west = world.region("west");
    east = world.region("east");
    split.whole().agents().forEach(row -> robots.put(row.name(), new Flyer(row)));
  }

  static Mission mission() {
    Mission land = Borderland.mission();
    UnaryOperator<PlaceSpec> homed =
        place -> place.name().equals("border") ? place.inRegion("west") : place;
    return land.withTolerance(Tolerance.DEFAULT)
        .withRules(land.rules().stream().map(rule -> rule.withEachPlace(homed)).toList())
        .withAgents(
            List.of(
                Borderland.agent("w-1", "west", 100, 300),
                Borderland.agent("w-2", "west", Borderland.BORDER_M - 30, 300),
                Borderland.agent("e-1", "east", Borderland.EAST_M + 100, 300),
                Borderland.agent("e-2", "east", Borderland.BORDER_M + 30, 300),
                Borderland.agent("f-1", "far", Borderland.FAR_M + 100, 300)));
  }

  static long at(double second) {
    return Field.START_MS + Math.round(1000 * second);
  }

  Flyer robot(String name) {
    return Objects.requireNonNull(robots.get(name));
  }

  void runTo(double second) {
    runTo(second, StagedRegions.STEP_MS);
  }

  void runTo(double second, long stepMs) {
    while (world.nowMs() < at(second)) {
      robots.values().forEach(Flyer::tick);
      world.step(stepMs);
    }
    robots.values().forEach(Flyer::sign);
  }

  void cut() {
    world.cuts.addAll(List.of(List.of("west", "east"), List.of("east", "west")));
  }

  void heal() {
    world.cuts.clear();
  }

  /** What the owner says, such as "unknown incomplete e-2 silent". */
  String owners(int rule, String place, double second) {
    Verdict record =
        StagedRegions.lastAt(world.verdicts(), rule, world.placeNamed(rule, place), at(second));
    Stream<String> names =
        record.answer() == Answer.VIOLATION
            ? record.events().stream().map(range -> nameOf(range.agent()))
            : record.missing().stream().map(gap -> nameOf(gap.agent()) + " " + gap.cause());
    String state = record.contradicted() ? "contradicted" : record.evidence().toString();
    return Stream.concat(Stream.of(record.answer().toString(), state), names.distinct())
        .collect(Collectors.joining(" "))
        .toLowerCase(Locale.ROOT);
  }

  boolean proxyShows(int rule, double second) {
    return world.proxyFeed.stream()
        .anyMatch(
            one -> one.rule() == rule && one.fromMs() <= at(second) && at(second) < one.toMs());
  }

  private String nameOf(int agent) {
    List<AgentSpec> rows = world.whole.agents();
    return agent < rows.size()
        ? rows.get(agent).name()
        : SummedZone.delegateOf(Borderland.REGIONS.get(agent - rows.size()));
  }

  /** A robot, which stamps by its region's time. */
  final class Flyer {
    private final String name;
    private final StagedRegion home;
    private final DigestChain chain = new DigestChain(world.whole.windowMs());
    private final List<Runnable> unsent = new ArrayList<>();
    private int lonE7;
    private long seq;
    private long window = world.whole.firstWindow();
    private long nextFixMs = Field.START_MS;
    private long offUntilMs;
    private boolean jammed;

    Flyer(AgentSpec row) {
      name = row.name();
      home = world.region(row.region());
      lonE7 = Objects.requireNonNull(row.start()).lonE7();
    }

    /** It is there at once, however far that is. */
    Flyer moveTo(double eastM) {
      lonE7 = Field.lon(eastM);
      return record(here());
    }

    Flyer collect(String kind, String site) {
      return record(Event.collect(home.timeMs(), Field.lat(0), lonE7, kind, site));
    }

    Flyer emit(long amount) {
      return record(Event.emit(home.timeMs(), Field.lat(0), lonE7, amount));
    }

    Flyer blindUntil(double second) {
      return record(Event.blind(home.timeMs(), Field.lat(0), lonE7, at(second)));
    }

    /** It signs the present window, and then nothing until that time. */
    Flyer offUntil(double second) {
      offUntilMs = at(second);
      nextFixMs = offUntilMs;
      return record(Event.off(home.timeMs(), Field.lat(0), lonE7, offUntilMs));
    }

    /** It ends its off early. */
    Flyer comeBack() {
      offUntilMs = 0;
      nextFixMs = home.timeMs() + 1000;
      window = Math.min(window, world.whole.windowOf(home.timeMs()));
      return this;
    }

    Flyer recordLate(Event held) {
      return record(Objects.requireNonNull(LateRecord.holding(held, here())));
    }

    void jam(boolean isJammed) {
      jammed = isJammed;
    }

    Flyer sendAndJam() {
      unsent.forEach(Runnable::run);
      unsent.clear();
      jammed = true;
      return this;
    }

    Event here() {
      return Event.position(home.timeMs(), Field.lat(0), lonE7);
    }

    Flyer record(Event event) {
      Event numbered = event.stamped(++seq, event.timeMs());
      chain.add(numbered);
      unsent.add(() -> home.store(name, List.of(numbered)));
      return this;
    }

    private void sign() {
      while (world.whole.endOf(window) <= home.timeMs()) {
        long signed = window;
        long lastSeq = seq;
        byte[] digest = chain.close();
        unsent.add(() -> home.store(name, signed, lastSeq, digest));
        window = Math.max(window + 1, world.whole.windowOf(offUntilMs));
      }
    }

    private void tick() {
      sign();
      if (home.timeMs() >= nextFixMs) {
        nextFixMs = home.timeMs() + 1000;
        record(here());
      }
      if (!jammed) {
        unsent.forEach(Runnable::run);
        unsent.clear();
      }
    }
  }
}
