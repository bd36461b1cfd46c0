package jigsaw.judge.oracle;

import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.HeightBand;
import jigsaw.core.spec.HeightBand.Above;
import jigsaw.core.spec.Hours;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceTerms;
import jigsaw.core.spec.RuleSpec;
import org.locationtech.jts.geom.Geometry;

/** One rule's tags, permits, hours and heights, asked about one instant and one event at a time. */
public final class OracleTerms {
  private static final long DAY_MS = 86_400_000;

  /** The times {@code [fromMs, toMs)}. */
  record Stretch(long fromMs, long toMs) {}

  private final Trace trace;
  private final RuleSpec spec;
  private final boolean[] narrowed;
  private final Map<Geometry, OracleShape> outlines = new ConcurrentHashMap<>();
  private final Map<Hours, List<Stretch>> calendars = new ConcurrentHashMap<>();

  private final Map<Integer, BitSet> aboveCeiling = new ConcurrentHashMap<>();

  /** For a shortfall: those that count towards its number, and those that trigger it. */
  private final List<OracleTerms> roles;

  private final List<String> tags;
  private final boolean heedsPermits;

  OracleTerms(Trace trace, RuleSpec spec) {
    this(
        trace,
        spec,
        spec.tags(),
        true,
        spec.isShortfall()
            ? List.of(
                new OracleTerms(trace, spec, spec.tags(), false, List.of()),
                new OracleTerms(trace, spec, spec.when(), true, List.of()))
            : List.of());
  }

  private OracleTerms(
      Trace trace,
      RuleSpec spec,
      List<String> tags,
      boolean heedsPermits,
      List<OracleTerms> roles) {
    this.tags = tags;
    this.heedsPermits = heedsPermits;
    this.roles = roles;
    this.trace = trace;
    this.spec = spec;
    narrowed = new boolean[spec.places().size()];
    for (int place = 0; place < narrowed.length; place++) {
      narrowed[place] =
          !tags.isEmpty()
              || isLayered(place)
              || !permits(place).isEmpty()
              || !hours(place).periods().isEmpty();
    }
  }

  public OracleTerms ofCounted() {
    return roles.getFirst();
  }

  public OracleTerms ofTriggers() {
    return roles.getLast();
  }

  public boolean isInHours(int place, long timeMs) {
    return hours(place).periods().isEmpty()
        || calendar(place).stream().anyMatch(on -> on.fromMs <= timeMs && timeMs < on.toMs);
  }

  /** The place's hours, as far as they lie in {@code [fromMs, toMs)}. */
  List<WeightedSpans.Span> hoursIn(int place, long fromMs, long toMs) {
    return (hours(place).periods().isEmpty() ? List.of(new Stretch(fromMs, toMs)) : calendar(place))
        .stream()
            .map(
                on ->
                    new WeightedSpans.Span(
                        Math.max(fromMs, on.fromMs), Math.min(toMs, on.toMs), 0, 1))
            .filter(on -> on.fromMs() < on.toMs())
            .toList();
  }

  /**
   * Whether the place has at most one layer, which holds the event if its heights are that much
   * off.
   */
  boolean holdsInOneLayer(int agent, int place, Event event, double offM) {
    return !isLayered(place)
        || (layers(place).size() == 1
            && holds(agent, place, event, 0)
            && tries(1e9, place, event, 0, offM).allMatch(held -> held));
  }

  boolean narrows(int place) {
    return narrowed[place];
  }

  boolean isLayered(int place) {
    return layers(place).stream().anyMatch(layer -> !layer.band().equals(HeightBand.ALL));
  }

  /** Whether what the agent does at the place in that instant counts, at a height that does. */
  public boolean counts(int agent, int place, long timeMs) {
    if (!narrowed[place]) {
      return true;
    }
    if (!roles.isEmpty()) {
      return ofCounted().counts(agent, place, timeMs)
          || (!spec.when().isEmpty() && ofTriggers().counts(agent, place, timeMs));
    }
    AgentSpec row = trace.rowAt(agent, timeMs);
    return (tags.isEmpty() || row.tags().stream().anyMatch(tags::contains))
        && isInHours(place, timeMs)
        && permits(place).stream()
            .filter(permit -> permit.fromMs() <= timeMs && timeMs < permit.toMs())
            .noneMatch(
                permit ->
                    permit.agents().contains(row.name()) || permit.agents().contains(row.squad()));
  }

  /** The parts of {@code [fromMs, toMs)} in which it does, in order. */
  List<Stretch> counted(int agent, int place, long fromMs, long toMs) {
    if (fromMs >= toMs || !narrowed[place]) {
      return fromMs < toMs ? List.of(new Stretch(fromMs, toMs)) : List.of();
    }
    TreeSet<Long> edges = new TreeSet<>(List.of(toMs));
    calendar(place).forEach(on -> edges.addAll(List.of(on.fromMs, on.toMs)));
    permits(place).forEach(permit -> edges.addAll(List.of(permit.fromMs(), permit.toMs())));
    edges.addAll(trace.rowChangesMs(agent));
    List<Stretch> parts = new ArrayList<>();
    long atMs = fromMs;
    for (long endMs : edges.subSet(fromMs, false, toMs, true)) {
      if (counts(agent, place, atMs)) {
        boolean goesOn = !parts.isEmpty() && parts.getLast().toMs == atMs;
        parts.add(new Stretch(goesOn ? parts.removeLast().fromMs : atMs, endMs));
      }
      atMs = endMs;
    }
    return parts;
  }

  /** The same, for true times of an event with that stamp. The roster goes by the stamp. */
  List<Stretch> countedAround(int agent, int place, long stampMs, long fromMs, long toMs) {
    for (long changeMs : trace.rowChangesMs(agent)) {
      fromMs = changeMs <= stampMs ? Math.max(fromMs, changeMs) : fromMs;
      toMs = changeMs > stampMs ? Math.min(toMs, changeMs) : toMs;
    }
    return counted(agent, place, fromMs, toMs);
  }

  /** Whether the agent's greatest height, with that much added, is in or above a layer. */
  boolean canRiseTo(int agent, int place, double moreM) {
    double topM = trace.mission().agents().get(agent).maxHeightM() + moreM;
    return layers(place).isEmpty()
        || layers(place).stream().anyMatch(layer -> layer.band().floorM(Above.GROUND) <= topM);
  }

  /** Whether layers within that range of the event hold every height that it could have. */
  public boolean holds(int agent, int place, Event event, double rangeM) {
    return !narrowed[place]
        || !isLayered(place)
        || tries(ceilingM(agent), place, event, rangeM, 0).allMatch(held -> held);
  }

  /** Whether they hold any, if its heights may be that much off. */
  boolean mayHold(int agent, int place, Event event, double rangeM, double offM) {
    return !narrowed[place]
        || !isLayered(place)
        || tries(
                couldBeAtAnyHeight(agent, event) ? 1e9 : ceilingM(agent),
                place,
                event,
                rangeM,
                Math.max(0, offM))
            .anyMatch(held -> held);
  }

  private double ceilingM(int agent) {
    return trace.mission().agents().get(agent).maxHeightM();
  }

  /** Whether the event gives no height, and the log last showed its agent above its greatest. */
  boolean couldBeAtAnyHeight(int agent, Event event) {
    return Double.isNaN(event.height().aglM())
        && aboveCeiling.computeIfAbsent(agent, this::findAboveCeiling).get((int) event.seq());
  }

  private BitSet findAboveCeiling(int agent) {
    BitSet above = new BitSet();
    double mostM = ceilingM(agent) + trace.mission().tolerance().heightM();
    long highMs = -1;
    for (int seq = 1; seq <= trace.log(agent).size(); seq++) {
      Event event = LateRecord.unwrapped(trace.log(agent).event(seq));
      if (event.height().aglM() > mostM) {
        highMs = Math.max(highMs, event.timeMs());
      } else if (event.height().aglM() <= mostM && event.hasFix() && event.timeMs() >= highMs) {
        highMs = -1;
      }
      above.set(seq, highMs >= trace.countsFromMs(agent));
    }
    return above;
  }

  /** Tries the ends of what the heights could be, and both sides of each floor and ceiling. */
  private Stream<Boolean> tries(double topM, int place, Event event, double rangeM, double offM) {
    double agl = event.height().aglM();
    double amsl = event.height().amslM();
    boolean kept = agl <= topM + trace.mission().tolerance().heightM();
    List<Double> agls =
        Double.isNaN(agl)
            ? samples(place, 0, Math.min(topM, 1e9))
            : samples(
                place, agl - offM, kept ? Math.min(agl + offM, Math.max(agl, topM)) : agl + offM);
    List<Double> amsls =
        Double.isNaN(amsl) ? samples(place, -1e9, 1e9) : samples(place, amsl - offM, amsl + offM);
    List<HeightBand> near =
        layers(place).stream()
            .filter(layer -> isNear(layer, event, rangeM))
            .map(PlaceTerms.Layer::band)
            .toList();
    return agls.stream()
        .flatMap(a -> amsls.stream().map(s -> near.stream().anyMatch(band -> isIn(band, a, s))));
  }

  private List<Double> samples(int place, double lowM, double highM) {
    return Stream.concat(
            Stream.of(lowM, highM),
            layers(place).stream()
                .flatMap(layer -> Stream.of(layer.band().floorM(), layer.band().ceilingM()))
                .flatMap(edge -> Stream.of(Math.nextDown(edge), edge, Math.nextUp(edge))))
        .filter(metres -> lowM <= metres && metres <= highM)
        .distinct()
        .toList();
  }

  private static boolean isIn(HeightBand band, double agl, double amsl) {
    return band.floorM() <= (band.floorAbove() == Above.SEA ? amsl : agl)
        && (band.ceilingAbove() == Above.SEA ? amsl : agl) <= band.ceilingM();
  }

  private boolean isNear(PlaceTerms.Layer layer, Event event, double rangeM) {
    if (layer.outline() == null || !event.hasFix() || Double.isInfinite(rangeM)) {
      return true;
    }
    OracleShape shape = outlines.computeIfAbsent(layer.outline(), OracleShape::new);
    return shape.holds(event.latE7(), event.lonE7())
        || (rangeM > 0 && shape.within(rangeM, event.latE7(), event.lonE7()));
  }

  /**
   * Every time that the place applies, from two days before the mission to two after its events.
   */
  private List<Stretch> calendar(int place) {
    return calendars.computeIfAbsent(
        hours(place), hours -> hours.periods().stream().flatMap(this::occurrences).toList());
  }

  private Stream<Stretch> occurrences(Period period) {
    Period.Weekly weekly = period.weekly();
    if (weekly == null) {
      return Stream.of(new Stretch(period.fromMs(), period.toMs()));
    }
    Mission mission = trace.mission();
    long lastMs = Math.min(mission.endsMs(), mission.startsMs() + 60 * DAY_MS);
    return LongStream.rangeClosed(mission.startsMs() / DAY_MS - 2, lastMs / DAY_MS + 2)
        .mapToObj(LocalDate::ofEpochDay)
        .filter(day -> weekly.days().contains(day.getDayOfWeek()))
        .map(
            day -> {
              LocalDate endDay = day.plusDays(weekly.to().isAfter(weekly.from()) ? 0 : 1);
              return new Stretch(
                  Math.max(
                      period.fromMs(),
                      ZonedDateTime.of(day, weekly.from(), weekly.zone())
                          .toInstant()
                          .toEpochMilli()),
                  Math.min(
                      period.toMs(),
                      ZonedDateTime.of(endDay, weekly.to(), weekly.zone())
                          .withLaterOffsetAtOverlap()
                          .toInstant()
                          .toEpochMilli()));
            });
  }

  private List<PlaceTerms.Layer> layers(int place) {
    return spec.layersOf(spec.places().get(place));
  }

  private Hours hours(int place) {
    return spec.hoursOf(spec.places().get(place));
  }

  private List<Permit> permits(int place) {
    return heedsPermits ? spec.places().get(place).terms().permits() : List.of();
  }
}
