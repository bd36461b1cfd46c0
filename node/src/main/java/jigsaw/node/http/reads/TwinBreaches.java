package jigsaw.node.http.reads;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.verdict.VerdictJson;

/**
 * Lists a breach of limits once, where the agent's home has found it and a neighbour has named it
 * for a contradicted Clear. The neighbour's record says more, so it stands for its windows.
 */
final class TwinBreaches implements ProofOverlay.Sink {
  /** Further records pass as they come, which bounds the memory that an answer takes. */
  private static final int MOST_HELD = 1 << 14;

  private record Log(String agent, int number) {}

  private record Held(VerdictJson names, Verdict record) {
    boolean standsFor(Held twin) {
      return names.mission().isGuest(record.place())
          && !twin.names.mission().isGuest(twin.record.place())
          && record.broke() == twin.record.broke()
          && record.fromMs() < twin.record.toMs()
          && twin.record.fromMs() < record.toMs()
          && twin.record.contradicts().isEmpty()
          && !twin.record.contradicted();
    }

    /** With the twin's events too, which are all the agent's own. */
    Held with(Held twin) {
      Stream<EventRange> more =
          twin.record.events().stream()
              .map(range -> new EventRange(record.place(), range.first(), range.last()));
      List<EventRange> all =
          EventRange.joined(Stream.concat(record.events().stream(), more).toList());
      return new Held(names, record.over(record.fromMs(), record.toMs(), all));
    }
  }

  private final ProofOverlay.Sink sink;
  private final Map<Log, List<Held>> held = new LinkedHashMap<>();
  private int room = MOST_HELD;

  TwinBreaches(ProofOverlay.Sink sink) {
    this.sink = sink;
  }

  @Override
  public void verdicts(VerdictJson names, List<Verdict> records) throws IOException {
    List<Verdict> others = new ArrayList<>();
    for (Verdict record : records) {
      if (record.broke() == null || !names.mission().homes().isSlice() || room == 0) {
        others.add(record);
        continue;
      }
      room--;
      Log log =
          new Log(
              names.placeName(record.rule(), record.place()),
              names.mission().logNumber(record.place()));
      held.computeIfAbsent(log, _ -> new ArrayList<>()).add(new Held(names, record));
    }
    sink.verdicts(names, others);
  }

  @Override
  public void unavailable(VerdictJson names, Verdict.Subject windows) throws IOException {
    sink.unavailable(names, windows);
  }

  /** Gives the breaches, once every region has spoken. */
  void finish() throws IOException {
    for (List<Held> ofLog : held.values()) {
      for (Held one : withoutTwins(ofLog)) {
        sink.verdicts(one.names, List.of(one.record));
      }
    }
  }

  private static List<Held> withoutTwins(List<Held> ofLog) {
    List<Held> abroad =
        new ArrayList<>(
            ofLog.stream().filter(one -> one.names.mission().isGuest(one.record.place())).toList());
    List<Held> kept = new ArrayList<>();
    for (Held one : ofLog) {
      if (one.names.mission().isGuest(one.record.place())) {
        continue;
      }
      RangeSet left = RangeSet.of(one.record.fromMs(), one.record.toMs() - 1);
      for (int i = 0; i < abroad.size(); i++) {
        Held other = abroad.get(i);
        if (other.standsFor(one)) {
          left.remove(other.record.fromMs(), other.record.toMs() - 1);
          abroad.set(i, other.with(one));
        }
      }
      for (int i = 0; i < left.rangeCount(); i++) {
        kept.add(
            new Held(
                one.names, one.record.over(left.first(i), left.last(i) + 1, one.record.events())));
      }
    }
    kept.addAll(abroad);
    kept.sort(Comparator.comparingLong(one -> one.record.fromMs()));
    return kept;
  }
}
