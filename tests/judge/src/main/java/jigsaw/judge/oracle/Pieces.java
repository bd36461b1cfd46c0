package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.StandDown;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;

/** Where each agent's events count under one rule, and what any part of them proves. */
public final class Pieces {
  /** Consecutive events of one agent, under one window's marker, that all count for a place. */
  private record Visit(int agent, long window, int firstSeq, int lastSeq, boolean late) {
    Visit(int agent, long window, int firstSeq, int lastSeq) {
      this(agent, window, firstSeq, lastSeq, false);
    }
  }

  /** A visit can affect only the instants in {@code [fromMs, toMs)}. */
  private record Bounded(int place, Visit visit, long fromMs, long toMs) {}

  /** A place with more would keep one core busy long after all the others are judged. */
  private static final int MANY_VISITS = 20_000;

  private final Trace trace;
  private final Mission mission;
  private final Markers markers;
  private final OracleRule rule;
  private final Map<Integer, List<Bounded>> visitsByPlace;
  private final @Nullable ProvedPairs pairs;

  Pieces(Trace trace, Markers markers, OracleRule rule) {
    this.trace = trace;
    this.markers = markers;
    this.rule = rule;
    mission = trace.mission();
    visitsByPlace =
        IntStream.range(0, mission.agents().size())
            .parallel()
            .mapToObj(this::visitsOf)
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(Bounded::place));
    pairs = rule.isSeparation() ? new ProvedPairs(trace, rule, this) : null;
  }

  /** Null unless it is a separation rule. */
  @Nullable ProvedPairs pairs() {
    return pairs;
  }

  /** Bit {@code i} is set if the held evidence proves window {@code fromWindow + i} broken. */
  public BitSet broken(int place, long fromWindow, long throughWindow, Held held) {
    if (pairs != null) {
      return pairs.broken(place, fromWindow, throughWindow, held);
    }
    BitSet windows = new BitSet();
    if (rule.spec().isShortfall()) {
      for (long window = fromWindow; window <= throughWindow; window++) {
        List<WeightedSpans.Span> spans = spans(place, window, held);
        windows.set(
            (int) (window - fromWindow),
            new LeastNumber(mission, rule, place).isShort(window, spans, spans));
      }
      return windows;
    }
    for (WeightedSpans.Span span : breaches(place, fromWindow, throughWindow, held)) {
      long first = Math.max(fromWindow, mission.windowOf(span.fromMs()));
      long last = Math.min(throughWindow, mission.windowOf(span.toMs() - 1));
      if (first <= last) {
        windows.set((int) (first - fromWindow), (int) (last - fromWindow + 1));
      }
    }
    return windows;
  }

  /**
   * If the held evidence breaks the window only with the promises of offs, the agents whose promise
   * bears on it. An off that one of {@code returns} follows promises nothing.
   */
  public IntStream parked(int place, long window, Held held, Held returns) {
    if (rule.type() != OracleRule.Type.OCCUPANCY) {
      return IntStream.empty();
    }
    Held promised = held.withPromises(returns);
    List<Visit> offs =
        near(place, window, window)
            .filter(visit -> !visit.late && held.event(visit.agent, visit.lastSeq))
            .filter(visit -> promisesMore(visit, window, held, promised))
            .toList();
    if (rule.spec().isShortfall()) {
      // Other promises count towards the number, so the log need not fall short without this one.
      return offs.stream().mapToInt(Visit::agent).distinct();
    }
    boolean needed =
        !offs.isEmpty()
            && broken(place, window, window, promised).get(0)
            && !broken(place, window, window, held).get(0);
    return needed ? offs.stream().mapToInt(Visit::agent).distinct() : IntStream.empty();
  }

  private boolean promisesMore(Visit visit, long window, Held held, Held promised) {
    return trace.log(visit.agent).events(visit.firstSeq, visit.lastSeq).stream()
        .filter(event -> event.type() == EventType.OFF)
        .anyMatch(
            off ->
                stayedUntilMs(visit, off, held)
                    < Math.min(mission.endOf(window), stayedUntilMs(visit, off, promised)));
  }

  /** The held pieces that bear on the window. */
  List<WeightedSpans.Span> spans(int place, long window, Held held) {
    return tallyOf(place, window, window, held).spans();
  }

  private List<WeightedSpans.Span> breaches(
      int place, long fromWindow, long throughWindow, Held held) {
    return rule.broken(
        tallyOf(place, fromWindow, throughWindow, held), place, mission.endOf(throughWindow));
  }

  private WeightedSpans tallyOf(int place, long fromWindow, long throughWindow, Held held) {
    Stream<Visit> visits = near(place, fromWindow, throughWindow);
    boolean huge = visitsByPlace.getOrDefault(place, List.of()).size() > MANY_VISITS;
    return (huge ? visits.parallel() : visits)
        .collect(
            WeightedSpans::new,
            (own, visit) -> weigh(place, visit, held, own),
            WeightedSpans::addAll);
  }

  /** The agents with an event that could count for this place and window. */
  public IntStream contributors(int place, long window) {
    return near(place, window, window).mapToInt(Visit::agent).distinct();
  }

  /**
   * The agent's last event among these that counts for the place in one of those windows, or that
   * proves such a stay; 0 if there is none.
   */
  public int lastPiece(int agent, int place, long fromWindow, long throughWindow, Held held) {
    int proving = rule.type() == OracleRule.Type.OCCUPANCY ? 1 : 0;
    return near(place, fromWindow, throughWindow)
        .filter(visit -> visit.agent == agent)
        .flatMapToInt(visit -> IntStream.rangeClosed(visit.firstSeq, visit.lastSeq))
        .filter(seq -> held.event(agent, seq))
        .map(seq -> seq + proving)
        .max()
        .orElse(0);
  }

  private Stream<Visit> near(int place, long fromWindow, long throughWindow) {
    return visitsByPlace.getOrDefault(place, List.of()).stream()
        .filter(
            v ->
                v.fromMs < mission.endOf(throughWindow)
                    && v.toMs > mission.startOf(fromWindow) - rule.stayLookbackMs())
        .map(Bounded::visit);
  }

  private List<Bounded> visitsOf(int agent) {
    List<Bounded> visits = new ArrayList<>();
    for (long window = markers.firstWindow(); window <= markers.lastWindow() + 1; window++) {
      List<Event> events =
          trace
              .log(agent)
              .events(markers.lastSeq(agent, window - 1) + 1, markers.lastSeq(agent, window));
      if (rule.type() == OracleRule.Type.COLLECTION) {
        addSightings(agent, window, events, visits);
      } else {
        addRunsInside(agent, window, events, visits);
      }
      for (Event event : events) {
        Event late = LateRecord.heldBy(event);
        if (late != null && late.timeMs() >= mission.startsMs()) {
          addLate(agent, late, visits);
        }
      }
    }
    return visits;
  }

  private void addLate(int agent, Event late, List<Bounded> visits) {
    Visit visit = new Visit(agent, 0, (int) late.seq(), (int) late.seq(), true);
    if (rule.type() != OracleRule.Type.COLLECTION) {
      IntStream.range(0, rule.spec().places().size())
          .filter(place -> inside(agent, place, late))
          .forEach(place -> addBounded(place, visit, visits));
    } else if (late.type() == EventType.COLLECT
        && Unicode.contains(rule.spec().kinds(), late.label())) {
      for (int site : rule.sitesOf(late, mission.agents().get(agent).sensorRangeM())) {
        addBounded(site, visit, visits);
      }
    }
  }

  private void addSightings(int agent, long window, List<Event> events, List<Bounded> visits) {
    for (Event event : events) {
      if (event.type() == EventType.COLLECT
          && Unicode.contains(rule.spec().kinds(), event.label())) {
        Visit visit = new Visit(agent, window, (int) event.seq(), (int) event.seq());
        for (int site : rule.sitesOf(event, mission.agents().get(agent).sensorRangeM())) {
          addBounded(site, visit, visits);
        }
      }
    }
  }

  private void addRunsInside(int agent, long window, List<Event> events, List<Bounded> visits) {
    Envelope box = new Envelope();
    for (Event event : events) {
      if (event.hasFix()) {
        box.expandToInclude(event.lonE7(), event.latE7());
      }
      if (rule.isCollectStep(event)) {
        rule.sitesOf(event, mission.agents().get(agent).sensorRangeM())
            .forEach(site -> box.expandToInclude(rule.shape(site).box()));
      }
    }
    for (int place : rule.placesTouching(box)) {
      int start = 0;
      for (int i = 0; i <= events.size(); i++) {
        if (i == events.size() || !inside(agent, place, events.get(i))) {
          if (start < i) {
            int firstSeq = (int) events.get(start).seq();
            addBounded(place, new Visit(agent, window, firstSeq, firstSeq + i - 1 - start), visits);
          }
          start = i + 1;
        }
      }
    }
  }

  private boolean inside(int agent, int place, Event event) {
    double rangeM = rule.stepRangeM(mission.agents().get(agent), event, place);
    return Double.isInfinite(rangeM)
        || (event.hasFix()
            && (rule.shape(place).holds(event.latE7(), event.lonE7())
                || (rangeM > 0 && rule.shape(place).within(rangeM, event.latE7(), event.lonE7()))));
  }

  private void addBounded(int place, Visit visit, List<Bounded> visits) {
    WeightedSpans alone = new WeightedSpans();
    weigh(place, visit, Held.EVERYTHING.withPromises(Held.NOTHING), alone);
    long fromMs = Long.MAX_VALUE;
    long toMs = Long.MIN_VALUE;
    for (WeightedSpans.Span span : alone.spans()) {
      fromMs = Math.min(fromMs, span.fromMs());
      toMs = Math.max(toMs, span.toMs());
    }
    if (fromMs < toMs) {
      visits.add(new Bounded(place, visit, fromMs, toMs));
    }
  }

  private boolean counts(int agent, int place, Event event) {
    double rangeM =
        rule.type() == OracleRule.Type.COLLECTION
            ? rule.layerRangeM(event, mission.agents().get(agent).sensorRangeM())
            : rule.stepRangeM(mission.agents().get(agent), event, place);
    return (rule.type() == OracleRule.Type.OCCUPANCY
            || rule.terms().counts(agent, place, event.timeMs()))
        && rule.terms().holds(agent, place, event, rangeM);
  }

  private void addStay(int agent, int place, long fromMs, long toMs, WeightedSpans tally) {
    rule.terms()
        .counted(agent, place, fromMs, toMs)
        .forEach(part -> tally.add(part.fromMs(), part.toMs(), agent, 1));
  }

  private void weigh(int place, Visit visit, Held held, WeightedSpans tally) {
    long withinMs = rule.spec().withinMs();
    OracleLog log = trace.log(visit.agent);
    for (int seq = visit.firstSeq; seq <= visit.lastSeq; seq++) {
      Event event = visit.late ? LateRecord.unwrapped(log.event(seq)) : log.event(seq);
      if ((rule.type() == OracleRule.Type.BUDGET && rule.leastAmount(event) == 0)
          || (visit.late && !held.unawaited())
          || !held.event(visit.agent, seq)
          || !counts(visit.agent, place, event)) {
        continue;
      }
      long t = event.timeMs();
      if (t < mission.startsMs()) {
        long untilMs =
            rule.type() == OracleRule.Type.OCCUPANCY ? stayedUntilMs(visit, event, held) : 0;
        if (untilMs > mission.startsMs()) {
          addStay(visit.agent, place, mission.startsMs(), untilMs, tally);
        }
        continue;
      }
      Sequences sequence = rule.sequence();
      if (sequence != null) {
        int steps = sequence.surelyTaken(visit.agent, event);
        if (steps != 0) {
          tally.add(t, t + 1, Sequences.keyOf(visit.agent, seq), steps);
        }
        continue;
      }
      switch (rule.type()) {
        case COLLECTION ->
            tally.add(t, t + withinMs + 1, Unicode.indexOf(rule.spec().kinds(), event.label()), 1);
        case BUDGET -> {
          // The contract's whole second s stands here for the second that ends at s.
          tally.add(
              t - t % 1000,
              t - t % 1000 + withinMs,
              WeightedSpans.ADDS_UP,
              rule.leastAmount(event));
        }
        case OCCUPANCY -> {
          addStay(visit.agent, place, t, stayedUntilMs(visit, event, held), tally);
          if (held.unawaited()) {
            addStayWhileStoodDown(place, visit, event, held, tally);
          }
        }
      }
    }
  }

  /** In a stand-down only a prompt next event proves more than the instant. */
  private void addStayWhileStoodDown(
      int place, Visit visit, Event event, Held held, WeightedSpans tally) {
    int agent = visit.agent;
    int next = (int) event.seq() + 1;
    long untilMs = event.timeMs() + 1;
    for (StandDown standDown : mission.service(agent).standDowns().all()) {
      if (!visit.late
          && !Loss.names(event, "position")
          && OracleServingPeriod.isCarriedTo(trace, agent, next)
          && held.event(agent, next)) {
        untilMs = Math.max(untilMs, trace.log(agent).timeMs(next));
      }
      long fromMs = Math.max(event.timeMs(), standDown.fromMs());
      long toMs = Math.min(untilMs, standDown.untilMs());
      if (fromMs < toMs) {
        addStay(agent, place, fromMs, toMs, tally);
      }
    }
  }

  /** The end of the stay at that event's fix, as far as the held evidence proves it. */
  long stayedUntilMs(int agent, Event event, Held held) {
    long window = markers.firstWindow();
    while (window <= markers.lastWindow() && markers.lastSeq(agent, window) < event.seq()) {
      window++;
    }
    return stayedUntilMs(
        new Visit(agent, window, (int) event.seq(), (int) event.seq()), event, held);
  }

  private long stayedUntilMs(Visit visit, Event event, Held held) {
    return Math.min(
        loggedStayUntilMs(visit, event, held),
        OracleServingPeriod.endOf(mission, visit.agent, event.timeMs()));
  }

  private long loggedStayUntilMs(Visit visit, Event event, Held held) {
    int agent = visit.agent;
    int seq = (int) event.seq();
    long untilMs = event.timeMs() + 1;
    if (visit.late || Loss.names(event, "position")) {
      return untilMs;
    }
    int fixSeq = seq;
    while (trace.saysNothingOfPosition(agent, seq + 1) && held.event(agent, seq + 1)) {
      untilMs = Math.max(untilMs, trace.log(agent).timeMs(++seq));
    }
    if (seq < trace.log(agent).size() && held.event(agent, seq + 1)) {
      untilMs = Math.max(untilMs, trace.log(agent).timeMs(seq + 1));
    }
    for (long w = visit.window;
        w <= markers.lastWindow()
            && markers.lastSeq(agent, w) >= fixSeq
            && markers.lastSeq(agent, w) <= seq;
        w++) {
      if (held.marker(agent, w)) {
        untilMs = Math.max(untilMs, mission.endOf(w));
      }
      if (event.type() == EventType.OFF
          && held.sealed(agent, w)
          && held.trustsOff(agent, fixSeq, fixSeq == trace.log(agent).size())) {
        untilMs = Math.max(untilMs, event.value());
      }
    }
    return untilMs;
  }
}
