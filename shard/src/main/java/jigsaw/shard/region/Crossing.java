package jigsaw.shard.region;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.SharedNews;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Homes;
import jigsaw.decide.Decider;
import jigsaw.decide.coverage.Ownership;
import jigsaw.decide.region.ExportItems;
import jigsaw.decide.region.state.ExportPosition;
import jigsaw.decide.region.state.Import;
import jigsaw.schema.border.BorderLetter;
import jigsaw.schema.border.BorderPosition;
import jigsaw.schema.border.BorderSteps;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * All that one leader of a shard has to do with other regions. It holds nothing that must last:
 * exports and imports are part of the shard's committed state. The shard's loop owns it.
 */
public final class Crossing {

  /** The shard that is led. */
  public interface Shard extends Ownership {
    int shardCount();

    /** The committed version of the mission. */
    Rulebook rules();

    /**
     * The decider, or null while it is not at hand. It may be ahead of the commits only if the mail
     * holds each letter back until all that was decided before it is committed.
     */
    @Nullable Decider committed();

    /** The committed {@link jigsaw.decide.coverage.LostHistory#ownTimes}. */
    RangeSet lostTimes();

    /** Proposes it. Call {@link Crossing#committed} once that is done. */
    void take(Import part);

    /** A guest squad's answer to an event request. */
    void take(EventResponse response);

    /** Asks this region's squads on an owner's behalf. Give their answers to {@link #answered}. */
    void askSquads(EventRequest request);

    /** The owner of a foreign place, which is a {@link HotPlaces#key}, has begun to call it hot. */
    void heat(long place);

    SharedNews news();

    /** Runs the task off the loop. {@code then} gets null if the archive must first be repaired. */
    void read(
        Function<LongFunction<byte[]>, ExportItems> task, Consumer<@Nullable ExportItems> then);
  }

  /** One unbroken tenure as a shard's leader, and its clocks. */
  public static final class Tenure {
    private final int shard;
    private final long number;
    private final LongSupplier steadyMs;
    private final LongSupplier timeMs;
    private final ClockSteps steps;
    private long messages;

    /**
     * @param number one that no other tenure has, and not 0
     * @param steadyMs a clock that never steps
     * @param timeMs the region's time, or 0 while its nodes do not agree
     */
    public Tenure(int shard, long number, LongSupplier steadyMs, LongSupplier timeMs) {
      this.shard = shard;
      this.number = number;
      this.steadyMs = steadyMs;
      this.timeMs = timeMs;
      steps = new ClockSteps(steadyMs, timeMs);
    }

    int shard() {
      return shard;
    }

    long number() {
      return number;
    }

    long steadyMs() {
      return steadyMs.getAsLong();
    }

    long timeMs() {
      return timeMs.getAsLong();
    }

    BorderSteps steps() {
      return steps.read();
    }

    long nextSerial() {
      return ++messages;
    }
  }

  private final Tenure self;
  private final Shard shard;
  private final BorderMail mail;
  private final Exporter exporter;
  private final Map<String, ImportLane> lanes = new TreeMap<>();

  /** By home, the names of the guest squads in that version of the mission. */
  private Map<String, List<String>> guestSquads = Map.of();

  private final Set<EventRequest> forDelegates = new LinkedHashSet<>();
  private int listedChangeNumber = -1;
  private HotPlaces hot = HotPlaces.NONE;
  private HotPlaces crowded = HotPlaces.NONE;

  public Crossing(Tenure self, Shard shard, BorderMail mail) {
    this.self = self;
    this.shard = shard;
    this.mail = mail;
    exporter = new Exporter(self, shard, mail);
  }

  /**
   * Takes a message that this node of that region wrote. Call {@link #update} soon.
   *
   * @throws MalformedException before anything of a bad message can reach the log
   */
  public void receive(String region, int node, BorderLetter message) {
    // Of a region that was split off, this shard must first hear what it is the home of.
    if (self.timeMs() == 0 || !shard.rules().mission().homes().ofRegion().containsValue(region)) {
      return;
    }
    if (message.hasExport()) {
      laneFrom(region).hear(node, message);
    } else if (message.hasReceipt() && self.shard == Placement.BORDER_SHARD) {
      exporter.hear(region, node, message);
    }
  }

  /** The border shard must begin it ({@code Border.beginHistory}) before anything is exported. */
  public long history() {
    return self.number;
  }

  public void committed(Import part) {
    laneFrom(part.region()).committed(part);
  }

  /** Asks the guest squads that the request names, with the next {@link #update}. */
  public void ask(EventRequest request) {
    Rulebook rules = shard.rules();
    Homes homes = rules.mission().homes();
    Predicate<Integer> isDelegate =
        squad -> rules.mission().isDelegate(rules.roster().members(squad).getFirst());
    if (request.squads().stream().anyMatch(isDelegate)) {
      forDelegates.add(request);
    }
    request.squads().stream()
        .filter(isDelegate.negate())
        .filter(squad -> homes.isGuestSquad(rules.roster().squadName(squad)))
        .collect(Collectors.groupingBy(squad -> homes.homeOfSquad(rules.roster().squadName(squad))))
        .forEach((home, squads) -> laneFrom(home).ask(request.to(squads, rules.roster())));
  }

  /** Takes any answer of this region's squads. */
  public void answered(EventResponse response) {
    exporter.forward(response);
  }

  /** Says which of the shard's places are near their limit. */
  public void hint(HotPlaces nowHot) {
    hot = nowHot;
  }

  /**
   * Says which of the shard's places have too many agents to hint, and returns a bit for each rule
   * that has such a foreign place. Before the upgrade is finalized no owner says, so that is all.
   */
  public long exchangeCrowded(HotPlaces nowCrowded) {
    crowded = nowCrowded;
    return FormatChange.CROWDED_PLACES.isInUse() ? exporter.crowdedPlaces().ruleBits() : -1;
  }

  /** The foreign places that their owners call hot. */
  public HotPlaces hotPlaces() {
    return exporter.hotPlaces();
  }

  /** Those of the shard's places that another region folds too. */
  public HotPlaces sharedAmong(HotPlaces places) {
    Decider committed = shard.committed();
    return committed == null
        ? HotPlaces.NONE
        : new HotPlaces(
            places.keys().stream()
                .filter(
                    place ->
                        lanes.keySet().stream()
                            .anyMatch(
                                region -> committed.border().foldedBy(region).contains(place)))
                .collect(Collectors.toSet()));
  }

  /** Sends what is due. Call it after each commit, and ten times a second. */
  public void update() {
    var _ = self.steps();
    Decider committed = shard.committed();
    if (committed == null) {
      return;
    }
    if (self.shard == Placement.BORDER_SHARD
        && committed.border().exports().log().end().history() == self.number) {
      exporter.update(committed.border().exports());
    }
    List<EventRequest> asked = List.copyOf(forDelegates);
    forDelegates.clear();
    asked.forEach(request -> committed.hints().delegatesAnswersTo(request).forEach(shard::take));
    listGuests();
    lanes.forEach(
        (region, lane) ->
            lane.update(committed, guestSquads.getOrDefault(region, List.of()), hot, crowded));
  }

  private void listGuests() {
    Rulebook rules = shard.rules();
    if (rules.mission().changeNumber() != listedChangeNumber) {
      listedChangeNumber = rules.mission().changeNumber();
      Homes homes = rules.mission().homes();
      guestSquads =
          IntStream.range(0, rules.roster().squadCount())
              .mapToObj(rules.roster()::squadName)
              .filter(homes::isGuestSquad)
              .collect(Collectors.groupingBy(homes::homeOfSquad));
      guestSquads.keySet().forEach(this::laneFrom);
    }
  }

  private ImportLane laneFrom(String region) {
    return lanes.computeIfAbsent(
        region,
        _ ->
            new ImportLane(
                new RemoteLeader(region, Placement.BORDER_SHARD, self, mail), self, shard, mail));
  }

  static ExportPosition positionOf(BorderPosition packed) {
    if (packed.getNumber() < 0) {
      throw new MalformedException("an export has no position " + packed.getNumber());
    }
    return new ExportPosition(packed.getHistory(), packed.getNumber());
  }

  static BorderPosition packed(ExportPosition position) {
    return BorderPosition.newBuilder()
        .setHistory(position.history())
        .setNumber(position.number())
        .build();
  }
}
