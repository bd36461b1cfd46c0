package jigsaw.summary.seal;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Outline;
import jigsaw.core.rule.Promise;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Revocation;

/**
 * For the agents that have had a key revoked, the windows whose markers are still good. A stored
 * marker may have been taken before the revocation, or by a node that had not heard of it. It is
 * replicated and folded like any other, but the shards are not told that it seals or proves
 * anything after the theft.
 */
public final class TrustedMarkers {
  private final Mission mission;
  private final Predicate<Marker> signed;
  private final Map<Integer, RangeSet> windows = new TreeMap<>();
  private ToLongFunction<Marker> keyGoodUntilMs = _ -> 0;

  /** By agent, its latest marker, if a key that was stolen after the first theft signed it. */
  private final Map<Integer, LaterKey> laterKeys = new TreeMap<>();

  private record LaterKey(long markedMs, long trustedUntilMs) {}

  /** {@code signed} says whether a key that has not been revoked signed the marker. */
  public TrustedMarkers(Mission mission, Predicate<Marker> signed) {
    this.mission = mission;
    this.signed = signed;
  }

  /** See {@code SquadFold.trustEachKeyUntil}. */
  public void trustEachKeyUntil(ToLongFunction<Marker> goodUntilMs) {
    keyGoodUntilMs = goodUntilMs;
  }

  public void check(Marker marker) {
    int agent = marker.agent();
    if (!mission.history().revocations().containsKey(agent)) {
      return;
    }
    if (signed.test(marker)) {
      windows.computeIfAbsent(agent, _ -> new RangeSet()).add(marker.window(), marker.window());
      return;
    }
    long untilMs = mission.startOf(mission.windowOf(keyGoodUntilMs.applyAsLong(marker)));
    if (untilMs > mission.trustedUntilMs(agent)) {
      laterKeys.put(agent, new LaterKey(mission.endOf(marker.window()), untilMs));
    }
  }

  /** How far the marker that ends then counts, if a revoked key signed it. */
  private long trustedUntilMs(int agent, long markedMs) {
    LaterKey key = laterKeys.get(agent);
    return key != null && key.markedMs() == markedMs
        ? key.trustedUntilMs()
        : mission.trustedUntilMs(agent);
  }

  /** What the shards may be told. A digest covers the whole log, so only the last seal matters. */
  public Coverage limit(Coverage coverage) {
    if (isTrusted(coverage.agent(), coverage.markedEndMs())) {
      return coverage;
    }
    long trustedMs = trustedUntilMs(coverage.agent(), coverage.markedEndMs());
    return coverage.beforeTheft(trustedMs).heldOnlyUntil(trustedMs);
  }

  /** What the marker that ends then proves, and what an off that it has sealed promises. */
  public Promise promise(int agent, long markedMs, long offUntilMs) {
    long untilMs = Math.max(markedMs, offUntilMs);
    Promise whole = new Promise(markedMs, untilMs, 0);
    Revocation revocation = mission.history().revocations().get(agent);
    if (revocation == null || untilMs <= mission.trustedUntilMs(agent)) {
      return whole;
    }
    Promise vouched = new Promise(markedMs, untilMs, revocation.changeNumber());
    if (isTrusted(agent, markedMs)) {
      return vouched;
    }
    long trustedMs = trustedUntilMs(agent, markedMs);
    return (trustedMs > mission.trustedUntilMs(agent) ? vouched : whole).endingBy(trustedMs);
  }

  private boolean isTrusted(int agent, long markedMs) {
    RangeSet trusted = windows.isEmpty() ? null : windows.get(agent);
    return trusted != null && trusted.contains(mission.windowOf(markedMs - 1));
  }

  /** A sink that passes on coverage only as far as it is trusted. */
  public FoldSink before(FoldSink sink) {
    return mission.history().revocations().isEmpty() ? sink : new Limiting(sink);
  }

  public void write(ByteWriter out) {
    out.list(windows.entrySet(), (entry, to) -> entry.getValue().write(to.varint(entry.getKey())));
  }

  /** Markers that were checked under a version before the agent's revocation do not count. */
  public void restore(ByteReader in, int changeNumber) {
    for (int left = in.count(); left > 0; left--) {
      windows.put(in.index(), RangeSet.read(in));
    }
    windows.keySet().removeIf(agent -> mission.history().revokesAfter(changeNumber, agent));
  }

  private final class Limiting implements FoldSink {
    private final FoldSink next;

    Limiting(FoldSink next) {
      this.next = next;
    }

    @Override
    public void coverage(Coverage coverage) {
      next.coverage(limit(coverage));
    }

    @Override
    public void fact(Fact fact) {
      next.fact(fact);
    }

    @Override
    public void continuation(Fact fact) {
      next.continuation(fact);
    }

    @Override
    public void doubt(Doubt doubt) {
      next.doubt(doubt);
    }

    @Override
    public void breach(Breach breach) {
      next.breach(breach);
    }

    @Override
    public void outline(Outline outline) {
      next.outline(outline);
    }
  }
}
