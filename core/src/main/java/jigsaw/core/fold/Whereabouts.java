package jigsaw.core.fold;

import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Fix;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * Follows one agent's log in order: its last fix, and the doubts that its blind spells and lost
 * fixes raise.
 */
final class Whereabouts {
  private final Rulebook rulebook;
  private final int agent;
  private final FoldSink sink;
  private @Nullable DoubtLimit limit;
  private @Nullable Event lastFix;

  /** The event since which the position has been unknown, or null while it is known. */
  private @Nullable Event unplacedSince;

  private long blindUntilMs;

  /** The rare blind spells that went on after a fix: the first number of each, by its end. */
  private final NavigableMap<Long, Long> overlongBlinds = new TreeMap<>();

  Whereabouts(Rulebook rulebook, int agent, FoldSink sink) {
    this.rulebook = rulebook;
    this.agent = agent;
    this.sink = sink;
  }

  /** Where the agent's reach grows from. */
  @Nullable Fix anchor() {
    if (lastFix == null) {
      return rulebook.mission().agents().get(agent).start();
    }
    long offUntilMs = lastFix.type() == EventType.OFF ? lastFix.value() : 0;
    return new Fix(Math.max(lastFix.timeMs(), offUntilMs), lastFix.latE7(), lastFix.lonE7());
  }

  /** The first event of a blind spell that has outlasted a fix and lasts to that time, if any. */
  long firstSeqBlindAt(long timeMs) {
    return overlongBlinds.tailMap(timeMs, true).values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  void accept(Event event) {
    boolean blind = event.type() == EventType.BLIND;
    if (event.hasFix()) {
      if (unplacedSince != null) {
        reportUnplacedUntil(event.timeMs());
        if (blindUntilMs > event.timeMs()) {
          overlongBlinds.putIfAbsent(blindUntilMs, unplacedSince.seq());
        }
        blindUntilMs = 0;
        unplacedSince = null;
      }
      lastFix = event;
      if (!blind) {
        return;
      }
    }
    blindUntilMs = Math.max(blindUntilMs, blind ? event.value() : 0);
    if (unplacedSince == null) {
      unplacedSince = event;
    } else if (event.timeMs() % rulebook.mission().windowMs() == 0) {
      // A fix in this same instant would end the doubt just short of this event's window.
      reportUnplacedUntil(event.timeMs() + 1);
    }
    for (Rule rule : rulebook.rules()) {
      if (blind && rule.concerns(rulebook.mission().career(agent).loosestSince(event.timeMs()))) {
        doubt(rule, event, event.value());
      } else if (!event.hasFix() && rule.needsFix(event)) {
        doubt(rule, event, event.timeMs());
      }
    }
  }

  /** If the position is unknown now, it was unknown up to this time. */
  void reportUnplacedUntil(long untilMs) {
    for (Rule rule : rulebook.rules()) {
      if (unplacedSince != null && rule.countsPresence()) {
        doubt(rule, unplacedSince, untilMs);
      }
    }
  }

  private void doubt(Rule rule, Event since, long untilMs) {
    Missing.Cause cause =
        since.type() == EventType.BLIND ? Missing.Cause.BLIND : Missing.Cause.NO_FIX;
    long throughMs = Math.max(since.timeMs(), untilMs - 1);
    Doubt admitted =
        limit()
            .admit(
                new Doubt(
                    rule.index(), agent, since.seq(), cause, since.timeMs(), throughMs, anchor()));
    if (admitted != null) {
      sink.doubt(admitted);
    }
  }

  /** Tells the shards of a ruled-out event, whose stay lasted at least until that time. */
  void announceRuledOut(Event event, long staysUntilMs) {
    if (limit()
        .admitsRuledOut(rulebook.mission().windowOf(Math.max(event.timeMs(), staysUntilMs)))) {
      Retelling.announce(rulebook, agent, event, staysUntilMs, sink);
    }
  }

  /** No marker of a retired agent proves its stays, so its next event can prove a long one. */
  void announceStayUntil(long untilMs) {
    if (lastFix != null) {
      announceRuledOut(lastFix, untilMs);
    }
  }

  private DoubtLimit limit() {
    if (limit == null) {
      limit = new DoubtLimit(rulebook.rules().size());
    }
    return limit;
  }

  void write(ByteWriter out) {
    StoredEvents.writeOptional(lastFix, out);
    StoredEvents.writeOptional(unplacedSince, out);
    out.varint(blindUntilMs)
        .list(
            overlongBlinds.entrySet(),
            (spell, to) -> to.varint(spell.getKey()).varint(spell.getValue()));
  }

  void restore(ByteReader in) {
    lastFix = StoredEvents.readOptional(in);
    unplacedSince = StoredEvents.readOptional(in);
    blindUntilMs = in.varint();
    for (int left = in.count(); left > 0; left--) {
      overlongBlinds.put(in.varint(), in.varint());
    }
  }
}
