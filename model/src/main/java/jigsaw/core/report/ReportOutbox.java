package jigsaw.core.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What a replica has yet to report to a shard. Updates to the same thing take the room of one. */
public final class ReportOutbox implements FoldSink {
  /** Like items are neighbours in this order, which makes a report short. */
  private static final Comparator<Fact> FACT_ORDER = Comparator.comparingLong(ReportOutbox::rank);

  /** {@code place} is a {@link HotPlaces#key} for the pieces of a breach, and -1 for itself. */
  private record BreachKey(int agent, long window, int changeNumber, long place) {}

  private record DoubtKey(
      int rule, int place, int agent, long seq, int cause, long fromMs, DoubtTerms terms) {}

  private final FactQueue facts = new FactQueue();
  private final Map<DoubtKey, Doubt> doubts = new LinkedHashMap<>();
  private final Map<BreachKey, Breach> breaches = new LinkedHashMap<>();
  private final Map<Integer, Coverage> coverage = new LinkedHashMap<>();
  private final Map<Integer, Outline> outlines = new LinkedHashMap<>();
  private boolean takesDetails;

  /** One for a decider in the same process. See {@link #takesDetails}. */
  public static ReportOutbox withDetails() {
    ReportOutbox outbox = new ReportOutbox();
    outbox.takesDetails = true;
    return outbox;
  }

  @Override
  public boolean takesDetails() {
    return takesDetails;
  }

  @Override
  public void fact(Fact fact) {
    facts.add(fact);
  }

  @Override
  public void doubt(Doubt doubt) {
    doubts.merge(
        new DoubtKey(
            doubt.rule(),
            doubt.place(),
            doubt.agent(),
            doubt.seq(),
            doubt.cause().ordinal(),
            doubt.fromMs(),
            doubt.terms().identity()),
        doubt,
        (held, next) ->
            next.throughMs() > held.throughMs() || next.terms().amount() > held.terms().amount()
                ? next
                : held);
  }

  @Override
  public void breach(Breach breach) {
    Breach.Pieces pieces = breach.pieces();
    long place = pieces == null ? -1 : HotPlaces.key(pieces.rule(), pieces.place());
    breaches.merge(
        new BreachKey(breach.agent(), breach.window(), breach.changeNumber(), place),
        breach,
        Breach::joined);
  }

  @Override
  public void coverage(Coverage next) {
    coverage.put(next.agent(), next);
  }

  @Override
  public void outline(Outline next) {
    outlines.put(next.squad(), next);
  }

  /** Adds a report's content. Its coverage replaces what is held for the same agents. */
  public void addAll(Report report) {
    report.breaches().forEach(this::breach);
    report.doubts().forEach(this::doubt);
    report.facts().forEach(this::fact);
    report.coverage().forEach(this::coverage);
    report.outlines().forEach(this::outline);
  }

  public int size() {
    return facts.size() + doubts.size() + breaches.size() + coverage.size() + outlines.size();
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  /** Removes up to so many items. Coverage leaves only once nothing else is left. */
  public Report take(int maxItems) {
    List<Breach> takenBreaches = take(breaches, maxItems);
    int room = maxItems - takenBreaches.size();
    List<Doubt> takenDoubts = take(doubts, room);
    room -= takenDoubts.size();
    List<Fact> takenFacts = takeFacts(room);
    room -= takenFacts.size();
    List<Coverage> takenCoverage = take(coverage, room);
    takenCoverage.sort(Comparator.comparingInt(Coverage::agent));
    room -= takenCoverage.size();
    return new Report(takenFacts, takenDoubts, takenBreaches, takenCoverage, take(outlines, room));
  }

  /** Removes the facts of these places. The taker must not add to this outbox. */
  public void drainFacts(HotPlaces places, Consumer<Fact> taker) {
    facts.drain(places, taker);
  }

  /** Removes up to so many facts, the oldest first. */
  public void drainFacts(int most, Consumer<Fact> taker) {
    facts.drain(most, taker);
  }

  /** Removes all facts. */
  public void drainFacts(Consumer<Fact> taker) {
    facts.drain(facts.size(), taker);
  }

  /** Removes the facts of these places, and gives them to the sink. */
  public void moveFacts(HotPlaces places, FoldSink sink) {
    drainFacts(places, sink::fact);
  }

  public void dropCoverage() {
    coverage.clear();
    outlines.clear();
  }

  public int doubtCount() {
    return doubts.size();
  }

  /** Everything held, without removing it. */
  public Report peek() {
    return new Report(
        facts.toList(),
        List.copyOf(doubts.values()),
        List.copyOf(breaches.values()),
        List.copyOf(coverage.values()),
        List.copyOf(outlines.values()));
  }

  private List<Fact> takeFacts(int most) {
    List<Fact> taken = new ArrayList<>(Math.min(most, facts.size()));
    facts.drain(most, taken::add);
    return sorted(taken);
  }

  /** Puts the facts in the order that makes a report shortest, and returns the same list. */
  public static List<Fact> sorted(List<Fact> facts) {
    facts.sort(FACT_ORDER);
    return facts;
  }

  private static long rank(Fact fact) {
    return HotPlaces.key(fact.rule(), fact.place()) | (fact instanceof Near ? 1L << 62 : 0);
  }

  private static <T> List<T> take(Map<?, T> items, int most) {
    List<T> taken = new ArrayList<>(Math.min(most, items.size()));
    Iterator<T> oldestFirst = items.values().iterator();
    while (taken.size() < most && oldestFirst.hasNext()) {
      taken.add(oldestFirst.next());
      oldestFirst.remove();
    }
    return taken;
  }
}
