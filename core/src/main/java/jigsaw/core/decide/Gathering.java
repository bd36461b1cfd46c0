package jigsaw.core.decide;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Inquiry;
import jigsaw.core.report.Testimony;
import jigsaw.core.rule.Amounts;
import jigsaw.core.verdict.EventRange;
import org.jspecify.annotations.Nullable;

/** An inquiry, and the best testimony from each squad so far. */
final class Gathering {
  private final Inquiry inquiry;
  private final NavigableMap<Integer, Testimony> bySquad = new TreeMap<>();

  Gathering(Inquiry inquiry) {
    this.inquiry = inquiry;
  }

  Inquiry inquiry() {
    return inquiry;
  }

  void accept(Testimony testimony) {
    if (gains(testimony)) {
      bySquad.put(testimony.squad(), testimony);
    }
  }

  boolean gains(Testimony testimony) {
    Testimony held = bySquad.get(testimony.squad());
    return held == null
        || testimony.amount() > held.amount()
        || (testimony.amount() == held.amount() && testimony.expired() && !held.expired());
  }

  List<Integer> unheard() {
    return inquiry.squads().stream().filter(squad -> !bySquad.containsKey(squad)).toList();
  }

  /**
   * Events that add up to at least the limit, or null if those gathered do not yet.
   *
   * @param orRemains whether less will do once all have answered and some of it has expired
   */
  @Nullable List<EventRange> proof(long limit, boolean orRemains) {
    if (bySquad.values().stream().mapToLong(Testimony::amount).reduce(0, Amounts::plus) < limit
        && !(orRemains
            && unheard().isEmpty()
            && bySquad.values().stream().anyMatch(Testimony::expired))) {
      return null;
    }
    return EventRange.joined(
        bySquad.values().stream().flatMap(testimony -> testimony.events().stream()).toList());
  }

  void write(ByteWriter out) {
    inquiry.write(out);
    out.list(bySquad.values(), Testimony::write);
  }

  static Gathering read(ByteReader in, int version) {
    Gathering gathering = new Gathering(Inquiry.read(in));
    in.list(from -> Testimony.read(from, version)).forEach(gathering::accept);
    return gathering;
  }
}
