package jigsaw.mission.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.decide.Gathering;
import jigsaw.core.report.Inquiry;
import jigsaw.core.report.Testimony;
import jigsaw.host.Loop;
import jigsaw.wire.report.FromShard;

/**
 * Asks the squads which events make up a total, and keeps their answers until they prove it. Only
 * then do they enter the log, so a total and its proof can share one commit.
 */
final class Inquiries {
  private static final long FIRST_RETRY_NANOS = 100_000_000;
  private static final long LAST_RETRY_NANOS = 1_000_000_000;

  /** A window that begins later than this can wait longer for a retry. */
  private static final long LEISURE_MS = 1000;

  private static final long LEISURELY_RETRY_NANOS = 400_000_000;

  private record Key(int rule, int place, long window) {}

  private static final class Open {
    final Gathering gathering;
    long againAtNanos;
    long waitNanos;

    /** Its testimonies that wait for an entry, or for its commit. */
    int uncommitted;

    /** Whether committed state has yet to catch up with the facts that raised it. */
    boolean early;

    Open(Inquiry inquiry, boolean early) {
      this.gathering = new Gathering(inquiry);
      this.early = early;
    }
  }

  private final int shard;
  private final ShardState state;
  private final Stripes stripes;
  private final Loop loop;
  private final Map<Key, Open> open = new LinkedHashMap<>();
  private final Deque<Testimony> ready = new ArrayDeque<>();

  Inquiries(int shard, ShardState state, Stripes stripes, Loop loop) {
    this.shard = shard;
    this.state = state;
    this.stripes = stripes;
    this.loop = loop;
  }

  /** Asks about a total that is not committed yet. */
  void askEarly(Inquiry inquiry) {
    ask(inquiry, true);
  }

  /** Follows the committed state, and asks again where that is due. */
  void update() {
    Set<Key> committed = new HashSet<>();
    for (Inquiry inquiry : state.decider().inquiries()) {
      committed.add(ask(inquiry, false));
    }
    long nowNanos = loop.monotonicNanos();
    open.entrySet()
        .removeIf(entry -> !committed.contains(entry.getKey()) && isOver(entry.getValue()));
    for (Open one : open.values()) {
      offerProof(one);
      if (nowNanos - one.againAtNanos >= 0) {
        askAgain(one);
      }
    }
  }

  void accept(Testimony testimony) {
    Open one = open.get(keyOf(testimony));
    if (one != null && testimony.toMs() == one.gathering.inquiry().toMs()) {
      one.gathering.accept(testimony);
      offerProof(one);
    }
  }

  boolean hasProofs() {
    return !ready.isEmpty();
  }

  /** The next testimonies to commit, until they name that many ranges of events. */
  List<Testimony> take(int enoughRanges) {
    List<Testimony> taken = new ArrayList<>();
    for (int ranges = 0; !ready.isEmpty() && ranges < enoughRanges; ) {
      taken.add(ready.remove());
      ranges += 4 + taken.getLast().events().size();
    }
    return taken;
  }

  void committed(Testimony testimony) {
    Objects.requireNonNull(open.get(keyOf(testimony))).uncommitted--;
  }

  private boolean isOver(Open one) {
    return one.uncommitted == 0 && (!one.early || one.waitNanos == LAST_RETRY_NANOS);
  }

  private void offerProof(Open one) {
    long limit = limitOf(one.gathering.inquiry());
    if (one.uncommitted > 0 || !one.gathering.suffices(limit, true)) {
      return;
    }
    for (Testimony testimony : one.gathering.testimonies()) {
      if (one.early || state.decider().needs(testimony)) {
        ready.add(testimony);
        one.uncommitted++;
      }
    }
    one.early = false;
  }

  private long limitOf(Inquiry inquiry) {
    return state.edition().rules().rules().get(inquiry.rule()).limit(inquiry.place());
  }

  /** Any second of a window whose total is reached proves it, so the first inquiry stands. */
  private Key ask(Inquiry inquiry, boolean early) {
    Key key = new Key(inquiry.rule(), inquiry.place(), inquiry.window());
    Open one = open.get(key);
    if (one == null || (!early && hasFailedEarly(one, inquiry))) {
      one = new Open(inquiry, early);
      open.put(key, one);
      boolean leisurely =
          state.edition().rules().mission().startOf(inquiry.window()) > state.timeMs() + LEISURE_MS;
      send(inquiry);
      retryAfter(one, leisurely ? LEISURELY_RETRY_NANOS : FIRST_RETRY_NANOS);
    }
    return key;
  }

  /** Committed state may know of more squads, which can make up for one that is silent. */
  private static boolean hasFailedEarly(Open one, Inquiry committed) {
    return one.uncommitted == 0
        && one.waitNanos > FIRST_RETRY_NANOS
        && !one.gathering.inquiry().equals(committed);
  }

  /** A squad that stays silent must not keep the others from giving better answers in the end. */
  private void askAgain(Open one) {
    Inquiry inquiry = one.gathering.inquiry();
    List<Integer> unheard = one.gathering.unheard();
    retryAfter(one, Math.min(2 * one.waitNanos, LAST_RETRY_NANOS));
    if (one.uncommitted == 0) {
      boolean all = unheard.isEmpty() || one.waitNanos == LAST_RETRY_NANOS;
      send(all ? inquiry : inquiry.to(unheard));
    }
  }

  private void retryAfter(Open one, long waitNanos) {
    one.waitNanos = waitNanos;
    one.againAtNanos = loop.monotonicNanos() + waitNanos;
  }

  private void send(Inquiry inquiry) {
    ByteWriter out = new ByteWriter();
    inquiry.write(out);
    int missionVersion = state.edition().rules().mission().version();
    stripes.send(
        stripes.holding(inquiry.squads().stream().mapToInt(squad -> squad)),
        new FromShard.Ask(shard, missionVersion, out.toBytes()));
  }

  private static Key keyOf(Testimony testimony) {
    return new Key(testimony.rule(), testimony.place(), testimony.window());
  }
}
