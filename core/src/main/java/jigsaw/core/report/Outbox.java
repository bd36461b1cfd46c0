package jigsaw.core.report;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a replica has yet to report to a shard. Updates to the same thing take the room of one. */
public final class Outbox implements FoldSink {
  private record FactKey(int rule, int place, long key) {}

  private record BreachKey(int agent, long window) {}

  private record DoubtKey(int rule, int agent, long seq, int cause, long fromMs) {}

  private final Map<FactKey, Fact> facts = new LinkedHashMap<>();
  private final Map<DoubtKey, Doubt> doubts = new LinkedHashMap<>();
  private final Map<BreachKey, Breach> breaches = new LinkedHashMap<>();
  private final Map<Integer, Coverage> coverage = new LinkedHashMap<>();

  @Override
  public void fact(Fact fact) {
    facts.merge(new FactKey(fact.rule(), fact.place(), fact.key()), fact, Fact::merge);
  }

  @Override
  public void doubt(Doubt doubt) {
    doubts.merge(
        new DoubtKey(
            doubt.rule(), doubt.agent(), doubt.seq(), doubt.cause().ordinal(), doubt.fromMs()),
        doubt,
        (held, next) -> next.throughMs() > held.throughMs() ? next : held);
  }

  @Override
  public void breach(Breach breach) {
    breaches.putIfAbsent(new BreachKey(breach.agent(), breach.window()), breach);
  }

  @Override
  public void coverage(Coverage next) {
    coverage.put(next.agent(), next);
  }

  /** Adds a report's content. Its coverage replaces what is held for the same agents. */
  public void addAll(Report report) {
    report.breaches().forEach(this::breach);
    report.doubts().forEach(this::doubt);
    report.facts().forEach(this::fact);
    report.coverage().forEach(this::coverage);
  }

  public int size() {
    return facts.size() + doubts.size() + breaches.size() + coverage.size();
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
    List<Fact> takenFacts = take(facts, room);
    room -= takenFacts.size();
    return new Report(takenFacts, takenDoubts, takenBreaches, take(coverage, room));
  }

  /** Everything held, without removing it. */
  public Report peek() {
    return new Report(
        List.copyOf(facts.values()),
        List.copyOf(doubts.values()),
        List.copyOf(breaches.values()),
        List.copyOf(coverage.values()));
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
