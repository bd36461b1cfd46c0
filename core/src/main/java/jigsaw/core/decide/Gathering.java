package jigsaw.core.decide;

import java.util.Collection;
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
public final class Gathering {
  private final Inquiry inquiry;
  private final NavigableMap<Integer, Testimony> bySquad = new TreeMap<>();

  /**
   * The end of the lookback that the testimonies are about. A leader that asked before the commit
   * may have chosen another second of the window, and two lookbacks must never be added up.
   */
  private long toMs;

  private long amount;

  public Gathering(Inquiry inquiry) {
    this.inquiry = inquiry;
    this.toMs = inquiry.toMs();
  }

  public Inquiry inquiry() {
    return inquiry;
  }

  public Collection<Testimony> testimonies() {
    return bySquad.values();
  }

  public void accept(Testimony testimony) {
    if (!gains(testimony)) {
      return;
    }
    if (endOf(testimony) != toMs) {
      toMs = endOf(testimony);
      bySquad.clear();
      amount = 0;
    }
    Testimony before = bySquad.put(testimony.squad(), testimony);
    amount = Amounts.plus(amount, testimony.amount() - (before == null ? 0 : before.amount()));
  }

  boolean gains(Testimony testimony) {
    Testimony held = bySquad.get(testimony.squad());
    return held == null
        || endOf(testimony) != toMs
        || testimony.amount() > held.amount()
        || (testimony.amount() == held.amount() && testimony.expired() && !held.expired());
  }

  public List<Integer> unheard() {
    return inquiry.squads().stream().filter(squad -> !bySquad.containsKey(squad)).toList();
  }

  /**
   * Whether the testimonies add up to at least the limit.
   *
   * @param orRemains whether less will do once all have answered and some of it has expired
   */
  public boolean suffices(long limit, boolean orRemains) {
    return amount >= limit
        || (orRemains
            && bySquad.size() >= inquiry.squads().size()
            && unheard().isEmpty()
            && bySquad.values().stream().anyMatch(Testimony::expired));
  }

  /** The events, if they {@link #suffices suffice}. */
  @Nullable List<EventRange> proof(long limit, boolean orRemains) {
    return suffices(limit, orRemains)
        ? EventRange.joined(
            bySquad.values().stream().flatMap(testimony -> testimony.events().stream()).toList())
        : null;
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

  private long endOf(Testimony testimony) {
    return testimony.toMs() == Testimony.AS_ASKED ? inquiry.toMs() : testimony.toMs();
  }
}
