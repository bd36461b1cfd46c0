package jigsaw.shard.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.DeciderView;

/**
 * The Unknowns that have settled since a take-over, and were given as unavailable because of {@link
 * UnheardNews}. The decider says no more of one unless it changes, so this gives each again once
 * the news is in. Its state follows from the records alone, so it serves adopted ones too.
 */
final class WithheldUnknowns {
  /** By {@link HotPlaces#key} and start. Those of one place do not overlap. */
  private final Map<Long, NavigableMap<Long, Verdict>> byPlace = new TreeMap<>();

  /** The same records, but for the Unknowns that must wait. */
  static List<Verdict> withhold(
      List<Verdict> records, FormerEpochs former, Mission mission, DeciderView view) {
    List<Verdict> shown = new ArrayList<>(records.size());
    long untilMs = former.latestShownUntilMs();
    for (Verdict record : records) {
      if (record.fromMs() < untilMs
          && UnheardNews.concerns(record)
          && newsAt(record, untilMs, mission, view).mayChange(record)) {
        shown.addAll(former.withhold(mission, record));
      } else {
        shown.add(record);
      }
    }
    return shown;
  }

  /** Takes all that the shard shows, in order. */
  void note(Verdict shown) {
    if (!byPlace.isEmpty() && shown.rule() != Verdict.LIMITS) {
      byPlace.computeIfPresent(
          keyOf(shown),
          (_, held) -> {
            cut(held, shown.fromMs());
            cut(held, shown.toMs());
            held.subMap(shown.fromMs(), shown.toMs()).clear();
            return held.isEmpty() ? null : held;
          });
    }
    if (shown.isUnavailable() && UnheardNews.concerns(shown)) {
      add(Verdict.unknown(shown.subject(), shown.evidence(), shown.missing(), shown.atRisk()));
    }
  }

  /** Those that need wait no longer, as plain Unknowns. */
  List<Verdict> due(long untilMs, Mission mission, DeciderView view) {
    List<Verdict> due = new ArrayList<>();
    for (NavigableMap<Long, Verdict> held : byPlace.values()) {
      UnheardNews news = newsAt(held.firstEntry().getValue(), untilMs, mission, view);
      held.values().stream().filter(record -> !news.mayChange(record)).forEach(due::add);
    }
    return due;
  }

  boolean holds(Verdict record) {
    NavigableMap<Long, Verdict> held = byPlace.get(keyOf(record));
    return held != null && record.equals(held.get(record.fromMs()));
  }

  boolean isEmpty() {
    return byPlace.isEmpty();
  }

  List<ByteString> stored() {
    return byPlace.values().stream()
        .flatMap(held -> held.values().stream())
        .map(record -> Protos.bytes(record::write))
        .toList();
  }

  static WithheldUnknowns of(List<ByteString> stored) {
    WithheldUnknowns all = new WithheldUnknowns();
    stored.forEach(record -> all.add(Verdict.read(Protos.reader(record))));
    return all;
  }

  private void add(Verdict record) {
    NavigableMap<Long, Verdict> held = byPlace.computeIfAbsent(keyOf(record), _ -> new TreeMap<>());
    Map.Entry<Long, Verdict> before = held.lowerEntry(record.fromMs());
    if (before != null
        && before
            .getValue()
            .over(before.getValue().toMs(), record.toMs(), List.of())
            .equals(record)) {
      held.put(before.getKey(), record.over(before.getKey(), record.toMs(), List.of()));
    } else {
      held.put(record.fromMs(), record);
    }
  }

  private static void cut(NavigableMap<Long, Verdict> held, long atMs) {
    Map.Entry<Long, Verdict> before = held.lowerEntry(atMs);
    if (before != null && before.getValue().toMs() > atMs) {
      Verdict whole = before.getValue();
      held.put(whole.fromMs(), whole.over(whole.fromMs(), atMs, List.of()));
      held.put(atMs, whole.over(atMs, whole.toMs(), List.of()));
    }
  }

  private static UnheardNews newsAt(Verdict at, long untilMs, Mission mission, DeciderView view) {
    return new UnheardNews(
        mission,
        view.revisableWindows(at.rule(), at.place(), untilMs),
        agent -> !view.hasHeard(agent, untilMs));
  }

  private static long keyOf(Verdict record) {
    return HotPlaces.key(record.rule(), record.place());
  }
}
