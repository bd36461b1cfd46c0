package jigsaw.judge.oracle;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The contract, applied to a whole trace at once. It shares no rule or geometry code with the
 * product. It is immutable, and any thread may ask it.
 */
public final class Oracle {
  private final Trace trace;
  private final Markers markers;
  private final List<OracleRule> rules;
  private final List<OracleShape> areas;
  private final Map<Integer, List<Limits.Breach>> breaches = new ConcurrentHashMap<>();
  private final List<Pieces> pieces;
  private final List<OracleBlockers> blockers;
  private final List<Closeness> closeness;
  private final Map<Integer, Closeness> lateCloseness = new ConcurrentHashMap<>();
  private final List<EventRange> lateRecords;
  private final long linkDelayMs;

  /** The trace must not grow afterwards. */
  public Oracle(Trace trace) {
    this(trace, 0);
  }

  /** For regions whose letters take so long one way, and whose times may differ by that unseen. */
  public Oracle(Trace trace, long linkDelayMs) {
    this.linkDelayMs = linkDelayMs;
    this.trace = trace;
    markers = new Markers(trace);
    lateRecords =
        IntStream.range(0, trace.mission().agents().size())
            .parallel()
            .boxed()
            .flatMap(
                a ->
                    trace.log(a).events().stream()
                        .filter(e -> LateRecord.heldBy(e) != null)
                        .map(e -> new EventRange(a, e.seq(), e.seq())))
            .toList();
    rules = trace.mission().rules().stream().map(spec -> new OracleRule(trace, spec)).toList();
    areas = trace.mission().areas().stream().map(area -> new OracleShape(area.shape())).toList();
    pieces = rules.stream().map(rule -> new Pieces(trace, markers, rule)).toList();
    blockers = rules.stream().map(rule -> new OracleBlockers(this, rule)).toList();
    closeness =
        IntStream.range(0, rules.size())
            .mapToObj(i -> new Closeness(this, rules.get(i), blockers.get(i)))
            .toList();
  }

  /** Whether the agent had been stood down, or had said that it is off, before that time. */
  public boolean wasExcusedBy(int agent, long timeMs) {
    return mission().service(agent).standDowns().all().stream()
            .anyMatch(one -> one.fromMs() < timeMs)
        || trace().log(agent).events().stream()
            .anyMatch(event -> event.type() == EventType.OFF && event.timeMs() < timeMs);
  }

  public Trace trace() {
    return trace;
  }

  public Mission mission() {
    return trace.mission();
  }

  /** How far a monitor may move the agent's stamps at that place, beyond the tolerance. */
  long hiddenLagMs(OracleRule rule, int place, int agent) {
    String home = mission().homeOfAgent(agent);
    // A mission that is split as it runs names no homes.
    boolean isOwn =
        !home.isEmpty() && home.equals(mission().homeOfPlace(rules.indexOf(rule), place));
    if (isOwn || mission().tolerance().isNone()) {
      return 0;
    }
    // A zone's totals move by whole seconds, once the rounding of the clock's error is used up.
    long spareMs = Math.floorMod(-mission().tolerance().clockMs(), 1000);
    return rule.type() == OracleRule.Type.BUDGET && rule.sequence() == null
        ? 1000 * Math.max(0, Math.ceilDiv(linkDelayMs - spareMs, 1000))
        : linkDelayMs;
  }

  public Markers markers() {
    return markers;
  }

  public int windowCount() {
    return (int) (markers.lastWindow() - markers.firstWindow() + 1);
  }

  public OracleRule rule(int rule) {
    return rules.get(rule);
  }

  int indexOf(OracleRule rule) {
    return rules.indexOf(rule);
  }

  public Pieces pieces(int rule) {
    return pieces.get(rule);
  }

  public OracleBlockers blockers(int rule) {
    return blockers.get(rule);
  }

  public Closeness closeness(int rule) {
    return closeness.get(rule);
  }

  /** What the agent's late records hold, if it has a fix. */
  List<Event> lateFixesOf(int agent) {
    return lateRecords.stream()
        .filter(record -> record.agent() == agent)
        .map(record -> LateRecord.unwrapped(trace.log(agent).event((int) record.first())))
        .filter(Event::hasFix)
        .toList();
  }

  public boolean hasLateRecords() {
    return !lateRecords.isEmpty();
  }

  public boolean anyLateRecord(Held held) {
    return lateRecords.stream().anyMatch(late -> held.event(late.agent(), (int) late.first()));
  }

  /** The same once every late record has come, and every later fix is sealed. */
  public Closeness closenessInTheEnd(int rule) {
    return lateCloseness.computeIfAbsent(rule, _ -> closeness(rule).inTheEnd());
  }

  /** The windows that the whole trace proves broken. Bit 0 is the mission's first window. */
  public BitSet broken(int rule, int place) {
    return pieces(rule).broken(place, markers.firstWindow(), markers.lastWindow(), Held.EVERYTHING);
  }

  /**
   * Every breach of the agent's limits in its whole log. Dense logs make it slow, so it is worked
   * out when first asked for.
   */
  public List<Limits.Breach> breaches(int agent) {
    return breaches.computeIfAbsent(agent, a -> breachesIn(a, trace.log(a).events()));
  }

  /** Takes it on trust that no agent breaks a limit, since a long trace is too slow to search. */
  static Oracle ofHonestAgents(Trace trace) {
    Oracle oracle = new Oracle(trace);
    for (int agent = 0; agent < trace.mission().agents().size(); agent++) {
      oracle.breaches.put(agent, List.of());
    }
    return oracle;
  }

  /** Whether the agent had broken a limit by one of its pieces in that proof. */
  public boolean isToBlame(int agent, Verdict.Subject clear, Held proof) {
    int pieceSeq =
        pieces(clear.rule())
            .lastPiece(
                agent,
                clear.place(),
                mission().windowOf(clear.fromMs()),
                mission().windowOf(clear.toMs() - 1),
                proof);
    return breaches(agent).stream().anyMatch(breach -> breach.seq() <= pieceSeq);
  }

  /** The breaches that some of an agent's events, in order, prove on their own. */
  public List<Limits.Breach> breachesIn(int agent, List<Event> events) {
    return new Limits(mission(), agent, rules, areaOf(agent)).check(events);
  }

  public @Nullable OracleShape areaOf(int agent) {
    int area = mission().agents().get(agent).area();
    return area == AgentSpec.NO_AREA ? null : areas.get(area);
  }
}
