package jigsaw.decide.gaps;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/** The windows of one place that lost evidence blocks. */
public final class LostSpans {
  /** Blocks the windows {@code [from, to)}. */
  private record Span(long from, long to, Missing missing, Beginnings beginnings) {}

  private final List<Span> spans = new ArrayList<>(0);

  /** Spans from the archive, which count for as long as their windows are being decided. */
  private List<Span> readBack = List.of();

  /** The windows that no span blocks, since another decider has given them as Clear. */
  private final RangeSet closed = new RangeSet();

  public void add(long from, long to, Missing missing) {
    add(from, to, missing, Beginnings.UNTOLD);
  }

  /** The same, and much quicker, for a caller that adds all of one agent's spans together. */
  public void addInAgentsOrder(long from, long to, Missing missing) {
    int first = spans.size();
    while (first > 0 && spans.get(first - 1).missing().agent() == missing.agent()) {
      first--;
    }
    add(from, to, missing, Beginnings.UNTOLD, first);
  }

  public void add(long from, long to, Missing missing, Beginnings beginnings) {
    add(from, to, missing, beginnings, 0);
  }

  private void add(long from, long to, Missing missing, Beginnings beginnings, int firstAlike) {
    for (int i = spans.size() - 1; i >= firstAlike; i--) {
      Span held = spans.get(i);
      Missing earlier = held.missing();
      if (earlier.agent() == missing.agent()
          && earlier.cause() == missing.cause()
          && from <= held.to()
          && held.from() <= to) {
        Missing both = earlier.joined(missing);
        spans.set(
            i,
            new Span(
                Math.min(from, held.from()),
                Math.max(to, held.to()),
                both,
                held.beginnings().joined(beginnings)));
        return;
      }
    }
    spans.add(new Span(from, to, missing, beginnings));
  }

  /** Gives the window at which a span of {@code [from, to)} should end. */
  public interface End {
    long of(long from, long to, Missing missing, Beginnings beginnings);
  }

  public void shorten(End end, Mission mission) {
    spans.replaceAll(
        span -> {
          long to = end.of(span.from(), span.to(), span.missing(), span.beginnings());
          Missing missing = span.missing();
          return to >= span.to()
              ? span
              : new Span(
                  span.from(),
                  to,
                  missing.untilMs() == Missing.UNTOLD
                      ? missing
                      : missing.until(mission.startOf(to)),
                  span.beginnings());
        });
    spans.removeIf(span -> span.to() <= span.from());
  }

  /** Whether all these windows are already blocked for that cause. */
  public boolean covers(Missing.Cause cause, RangeSet windows) {
    RangeSet left = windows.copy();
    spans.stream()
        .filter(span -> span.missing().cause() == cause)
        .forEach(span -> left.remove(span.from(), span.to() - 1));
    return left.isEmpty();
  }

  /** The windows that are blocked for that cause by spans that are never shortened. */
  public RangeSet lasting(Missing.Cause cause) {
    RangeSet windows = new RangeSet();
    spans.stream()
        .filter(span -> span.missing().cause() == cause && !span.beginnings().isTold())
        .forEach(span -> windows.add(span.from(), span.to() - 1));
    return windows;
  }

  public void closeGaps(long from, long to) {
    closed.add(from, to - 1);
  }

  /** The windows that are blocked, by what is in memory or has been read back. */
  public RangeSet blocked() {
    RangeSet windows = windows();
    readBack.forEach(span -> windows.add(span.from(), span.to() - 1));
    return windows.minus(closed);
  }

  public List<Missing> at(long window) {
    if (closed.contains(window)) {
      return List.of();
    }
    if (readBack.isEmpty()) {
      return at(spans, window);
    }
    // The archive may have one doubt several times.
    LostSpans joined = new LostSpans();
    at(readBack, window).forEach(missing -> joined.add(window, window + 1, missing));
    at(spans, window).forEach(missing -> joined.add(window, window + 1, missing));
    return joined.at(window);
  }

  private static List<Missing> at(List<Span> spans, long window) {
    return spans.isEmpty()
        ? List.of()
        : spans.stream()
            .filter(span -> span.from() <= window && window < span.to())
            .map(Span::missing)
            .toList();
  }

  /** The first window after the given one at which a span starts or ends. */
  public long nextChange(long window) {
    return closed.contains(window)
        ? closed.nextAbsent(window)
        : Math.min(
            closed.nextPresent(window),
            Math.min(nextChange(spans, window), nextChange(readBack, window)));
  }

  private static long nextChange(List<Span> spans, long window) {
    long next = Long.MAX_VALUE;
    for (Span span : spans) {
      if (span.to() > window) {
        next = Math.min(next, span.from() > window ? span.from() : span.to());
      }
    }
    return next;
  }

  public void setReadBack(@Nullable LostSpans archived) {
    readBack = archived == null ? List.of() : archived.spans;
  }

  public RangeSet windows() {
    RangeSet windows = new RangeSet();
    spans.forEach(span -> windows.add(span.from(), span.to() - 1));
    return windows;
  }

  public boolean anyEndsBy(long window) {
    return !spans.isEmpty() && spans.stream().anyMatch(span -> span.to() <= window);
  }

  public LostSpans takeEndingBy(long window) {
    LostSpans taken = new LostSpans();
    spans.stream().filter(span -> span.to() <= window).forEach(taken.spans::add);
    spans.removeIf(span -> span.to() <= window);
    return taken;
  }

  public void write(ByteWriter out) {
    out.list(spans, (span, to) -> span.missing().write(to.varint(span.from()).varint(span.to())));
  }

  public void restore(ByteReader in) {
    spans.addAll(
        in.list(
            from -> new Span(from.varint(), from.varint(), Missing.read(from), Beginnings.UNTOLD)));
  }

  /** What the archive does without: only spans in memory are ever shortened or closed. */
  public void writeRevisions(ByteWriter out) {
    spans.forEach(span -> span.beginnings().write(out));
    closed.write(out);
  }

  public void restoreRevisions(ByteReader in) {
    spans.replaceAll(span -> new Span(span.from(), span.to(), span.missing(), Beginnings.read(in)));
    closed.addAll(RangeSet.read(in));
  }
}
