package jigsaw.operator.proof;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.rule.Rulebook;
import jigsaw.files.trace.LogLines;
import org.jspecify.annotations.Nullable;

/**
 * The part of an agent's stored log that can stand in a proof. A cluster stores markers that seal
 * nothing, such as a stolen key's, and a later good one seals the same events.
 */
final class ProvableLog {
  private final Predicate<Marker> signed;
  private final Rulebook rulebook;
  private final int agent;
  private final List<String> lines = new ArrayList<>();
  private final Deque<EventBatch> unsealed = new ArrayDeque<>();

  private ProofFold fold;
  private @Nullable String signedBase;
  private int linesThroughSignedBase;
  private @Nullable Marker lastSeal;
  private long lastWindow = -1;
  private long takenSeq;
  private boolean lastBaseUnsigned;

  /** After a base that no good key signed, nothing can be chained until the next base. */
  private boolean unchained;

  ProvableLog(Rulebook rulebook, Predicate<Marker> signed, int agent, List<String> stored) {
    this.signed = signed;
    this.rulebook = rulebook;
    this.agent = agent;
    this.fold = newFold();
    append(stored);
  }

  /** Takes lines that follow the last seal. It passes over those that it has had. */
  void append(List<String> stored) {
    for (String line : stored) {
      LogLines.read(line, agent + 1, this::take, this::take, base -> take(base, line));
    }
  }

  /** Goes on from a later marker, whose signature is good. All so far must be sealed. */
  void leaveOutThrough(Marker marker) {
    fold.leaveOutThrough(marker);
    lines.add(Omissions.lineOf(marker));
    lastSeal = marker;
    lastWindow = marker.window();
    takenSeq = marker.lastSeq();
  }

  Coverage coverage() {
    return fold.coverage(agent);
  }

  @Nullable Marker lastSeal() {
    return lastSeal;
  }

  boolean isSealedThrough(long window, long seq) {
    return lastSeal != null && lastSeal.window() >= window && lastSeal.lastSeq() >= seq;
  }

  /** Whether asking for later windows can add nothing that is needed. */
  boolean isEnough(long neededWindow, long neededSeq, long askedWindow) {
    return lastWindow < askedWindow || isSealedThrough(neededWindow, neededSeq);
  }

  /** Whether the windows that were asked for have expired, or more expired while it was read. */
  boolean endsOnUnsignedBase() {
    return lastBaseUnsigned;
  }

  /** Clears begin at the base that the cluster signed, and Violations need all that is kept. */
  List<String> linesFor(boolean clears, boolean violations) {
    if (!clears || signedBase == null) {
      return lines;
    }
    List<String> chosen = new ArrayList<>(List.of(signedBase));
    chosen.addAll(lines.subList(violations ? 0 : linesThroughSignedBase, lines.size()));
    return chosen;
  }

  private ProofFold newFold() {
    return new ProofFold(rulebook, _ -> true, new RangeSet(), _ -> {});
  }

  private void take(EventBatch batch) {
    if (!unchained && batch.lastSeq() > takenSeq) {
      EventBatch fresh =
          batch.firstSeq() > takenSeq ? batch : batch.slice(takenSeq + 1, batch.lastSeq());
      fold.add(fresh);
      unsealed.add(fresh);
      takenSeq = fresh.lastSeq();
    }
  }

  private void take(Marker marker) {
    if (marker.window() <= lastWindow) {
      return;
    }
    lastWindow = marker.window();
    if (!unchained && signed.test(marker) && fold.seals(marker)) {
      // A bad marker with a higher number has brought events that this one does not seal.
      while (!unsealed.isEmpty() && unsealed.getFirst().firstSeq() <= marker.lastSeq()) {
        EventBatch batch = unsealed.removeFirst();
        if (batch.lastSeq() > marker.lastSeq()) {
          unsealed.addFirst(batch.slice(marker.lastSeq() + 1, batch.lastSeq()));
          batch = batch.slice(batch.firstSeq(), marker.lastSeq());
        }
        lines.add(LogLines.of(batch));
      }
      lines.add(LogLines.of(marker));
      lastSeal = marker;
    }
  }

  private void take(LogBase base, String line) {
    lastWindow = base.marker().window();
    lastBaseUnsigned = !Witnesses.hasSignature(line);
    unchained = !signed.test(base.marker());
    if (!unchained) {
      unsealed.clear();
      takenSeq = base.lastSeq();
      fold = newFold();
      fold.skipTo(LogBase.bare(base.marker()));
      lines.add(LogLines.of(LogBase.bare(base.marker())));
      lastSeal = base.marker();
      if (!lastBaseUnsigned) {
        signedBase = line;
        linesThroughSignedBase = lines.size();
      }
    }
  }
}
