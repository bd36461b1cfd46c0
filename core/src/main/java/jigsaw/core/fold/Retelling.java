package jigsaw.core.fold;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Inquiry;
import jigsaw.core.rule.Folder;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Fix;

/** A squad's part in judging windows again, for a piece that its agent had ruled out. */
final class Retelling {
  private final Rulebook rulebook;
  private final EventSource source;
  private final Inquiry inquiry;
  private final Rule rule;
  private final Folder folder;

  /** Passes on the facts of the inquiry's place. */
  Retelling(Rulebook rulebook, int squad, EventSource source, FoldSink sink, Inquiry inquiry) {
    this.rulebook = rulebook;
    this.source = source;
    this.inquiry = inquiry;
    this.rule = rulebook.rules().get(inquiry.rule());
    this.folder =
        rule.newFolder(
            squad,
            new FactsOnly(
                fact -> {
                  if (fact.place() == inquiry.place()) {
                    sink.fact(fact);
                  }
                }));
  }

  /** Tells the shards of an event that lies behind its agent's marker or after its service. */
  static void announce(
      Rulebook rulebook, int agent, Event event, long staysUntilMs, FoldSink sink) {
    if (!event.hasFix()) {
      return;
    }
    Fix fix = new Fix(event.timeMs(), event.latE7(), event.lonE7());
    for (Rule rule : rulebook.rules()) {
      List<Fact> facts = new ArrayList<>();
      rule.newFolder(rulebook.roster().squadOf(agent), new FactsOnly(facts::add))
          .fold(new EventBatch(agent, List.of(event)), null, null);
      if (!facts.isEmpty()) {
        long throughMs = Math.max(event.timeMs(), rule.countsPresence() ? staysUntilMs : 0);
        sink.doubt(
            new Doubt(
                rule.index(), agent, event.seq(), Doubt.RULED_OUT, event.timeMs(), throughMs, fix));
      }
    }
  }

  /** Folds one agent's events of the inquiry's time once more. */
  void tell(RangeSet folded, Coverage coverage) {
    int agent = coverage.agent();
    NavigableMap<Long, Event> events = read(agent, folded);
    List<Event> run = new ArrayList<>();
    for (Event event : events.values()) {
      run.add(event);
      if (!events.containsKey(event.seq() + 1)) {
        folder.fold(new EventBatch(agent, run), null, null);
        run = new ArrayList<>();
      }
    }
    Event lastSealed = events.get(coverage.sealedSeq());
    if (lastSealed != null) {
      long untilMs = Math.max(coverage.markedEndMs(), coverage.offUntilMs());
      folder.stayed(
          agent, lastSealed, Math.min(untilMs, rulebook.mission().service(agent).leavesMs()));
    }
  }

  private NavigableMap<Long, Event> read(int agent, RangeSet folded) {
    NavigableMap<Long, Event> events = new TreeMap<>();
    source.scan(
        agent,
        inquiry.fromMs(),
        inquiry.toMs(),
        batch -> {
          for (Event event : batch.events()) {
            if (event.timeMs() >= inquiry.fromMs() && event.timeMs() < inquiry.toMs()) {
              events.put(event.seq(), event);
            }
          }
        });
    if (rule.countsPresence()) {
      for (long seq : boundsOfStays(agent, folded, events.navigableKeySet())) {
        EventBatch one = folded.contains(seq) ? source.read(agent, seq, seq) : null;
        if (one != null) {
          events.put(seq, one.first());
        }
      }
    }
    long countsFromMs = rulebook.mission().countsFromMs(agent);
    events
        .values()
        .removeIf(event -> !folded.contains(event.seq()) || event.timeMs() < countsFromMs);
    return events;
  }

  /** The events outside the time that begin or end a stay within it. */
  private List<Long> boundsOfStays(int agent, RangeSet folded, NavigableSet<Long> within) {
    if (within.isEmpty()) {
      long before = Lookback.lastBefore(inquiry.fromMs(), source, agent, folded.nextAbsent(1) - 1);
      return List.of(before, before + 1);
    }
    return within.stream()
        .flatMap(seq -> Stream.of(seq - 1, seq + 1))
        .filter(seq -> !within.contains(seq))
        .toList();
  }

  /** A folder gives nothing but facts. */
  private record FactsOnly(Consumer<Fact> facts) implements FoldSink {
    @Override
    public void fact(Fact fact) {
      facts.accept(fact);
    }

    @Override
    public void doubt(Doubt doubt) {}

    @Override
    public void breach(Breach breach) {}

    @Override
    public void coverage(Coverage coverage) {}
  }
}
