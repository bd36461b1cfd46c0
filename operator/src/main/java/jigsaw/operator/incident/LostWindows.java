package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.schema.incident.SavedBook;

/**
 * Which windows at risk each agent's lost evidence still keeps Unknown. They leave when they are
 * decided again, as after a sensor's record or a spool has been handed in.
 */
final class LostWindows {
  /** Of one agent and cause at one place. Older ones are forgotten, so that memory stays flat. */
  private static final int MOST_SPANS = 32;

  record Loss(String agent, Missing.Cause cause) {}

  private record Key(long place, int shard, String squad, Loss loss) {}

  /** Both hold the same sets of milliseconds. */
  private final Map<Long, Map<Key, RangeSet>> byPlace = new HashMap<>();

  private final Map<String, Map<Key, RangeSet>> bySquad = new LinkedHashMap<>();

  /** By squad and shard, the end of the latest span that was forgotten. */
  private final Map<Map.Entry<String, Integer>, Long> forgottenMs = new LinkedHashMap<>();

  /** Takes out the windows of any record, and returns the squads that held some of them. */
  Set<String> replace(Verdict record) {
    Map<Key, RangeSet> here = byPlace.getOrDefault(placeOf(record), Map.of());
    Set<String> squads = new TreeSet<>();
    for (Map.Entry<Key, RangeSet> held :
        here.entrySet().stream()
            .filter(one -> one.getValue().intersects(record.fromMs(), record.toMs() - 1))
            .toList()) {
      Key key = held.getKey();
      squads.add(key.squad());
      held.getValue().remove(record.fromMs(), record.toMs() - 1);
      if (held.getValue().isEmpty()) {
        here.remove(key);
        Objects.requireNonNull(bySquad.get(key.squad())).remove(key);
      }
    }
    return squads;
  }

  void add(Verdict unknown, int shard, String squad, Loss loss) {
    RangeSet times = timesOf(new Key(placeOf(unknown), shard, squad, loss));
    times.add(unknown.fromMs(), unknown.toMs() - 1);
    if (times.rangeCount() > MOST_SPANS) {
      forgottenMs.merge(Map.entry(squad, shard), times.last(0), Math::max);
      times.remove(times.first(0), times.last(0));
    }
  }

  /** Whether one shard's part of a squad's incident is known to keep no window Unknown. */
  boolean isOver(Incident lost) {
    return forgottenMs.getOrDefault(Map.entry(lost.place(), lost.shard()), -1L) < lost.fromMs()
        && ofSquad(lost).stream()
            .noneMatch(
                held ->
                    held.getKey().shard() == lost.shard()
                        && held.getValue().intersects(lost.fromMs(), lost.toMs() - 1));
  }

  /**
   * The time that each of the incident's losses keeps Unknown, added up over places. A blind counts
   * only under the rules that a sensor's record can settle.
   */
  Map<Loss, Long> heldMs(Incident lost, IntPredicate readsActions) {
    Map<Loss, Long> total = new HashMap<>();
    for (Map.Entry<Key, RangeSet> held : ofSquad(lost)) {
      if (held.getValue().intersects(lost.fromMs(), lost.toMs() - 1)
          && (held.getKey().loss().cause() != Missing.Cause.BLIND
              || readsActions.test(HotPlaces.ruleOf(held.getKey().place())))) {
        long lengthMs = held.getValue().within(lost.fromMs(), lost.toMs() - 1).size();
        total.merge(held.getKey().loss(), lengthMs, Long::sum);
      }
    }
    return total;
  }

  private Set<Map.Entry<Key, RangeSet>> ofSquad(Incident lost) {
    return bySquad.getOrDefault(lost.place(), Map.of()).entrySet();
  }

  private RangeSet timesOf(Key key) {
    RangeSet times =
        byPlace
            .computeIfAbsent(key.place(), _ -> new HashMap<>())
            .computeIfAbsent(key, _ -> new RangeSet());
    bySquad.computeIfAbsent(key.squad(), _ -> new LinkedHashMap<>()).put(key, times);
    return times;
  }

  private static long placeOf(Verdict record) {
    return HotPlaces.key(record.rule(), record.place());
  }

  void write(SavedBook.Builder book) {
    for (Map<Key, RangeSet> ofSquad : bySquad.values()) {
      ofSquad.forEach(
          (key, times) ->
              book.addLossesBuilder()
                  .setPlace(key.place())
                  .setShard(key.shard())
                  .setSquad(key.squad())
                  .setAgent(key.loss().agent())
                  .setCause(key.loss().cause().name())
                  .setTimes(IncidentCodec.encode(times)));
    }
    forgottenMs.forEach(
        (party, timeMs) ->
            book.addForgottenBuilder()
                .setSquad(party.getKey())
                .setShard(party.getValue())
                .setThroughMs(timeMs));
  }

  void restore(SavedBook book) {
    for (SavedBook.Loss saved : book.getLossesList()) {
      Loss loss = new Loss(saved.getAgent(), Missing.Cause.valueOf(saved.getCause()));
      timesOf(new Key(saved.getPlace(), saved.getShard(), saved.getSquad(), loss))
          .addAll(IncidentCodec.decode(saved.getTimes()));
    }
    for (SavedBook.Forgotten saved : book.getForgottenList()) {
      forgottenMs.put(Map.entry(saved.getSquad(), saved.getShard()), saved.getThroughMs());
    }
  }
}
