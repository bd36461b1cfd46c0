package jigsaw.client.reading;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.feed.Selector;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.wire.Cursor;
import jigsaw.wire.RegionCursors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one reader's verdicts from going back, where a place's records come from two feeds: its
 * owner's, and that of a region which proved a Violation there. The owner may go on saying Unknown
 * for as long as the two are cut apart. What this must remember travels in the reader's cursor.
 */
public final class ShownProofs {
  /** With more, a cursor says only which owners and times are concerned. */
  static final int MOST_LISTED = 8;

  /** With no rule, it stands for any place of the owner that {@code place} names. */
  private record Key(String rule, String place) {}

  private static final class Place {
    /** Windows that the reader has had as Violations, and not yet from the owner. */
    final RangeSet owed = new RangeSet();

    final RangeSet violated = new RangeSet();
    final RangeSet cleared = new RangeSet();

    /** Empty if it is known only from a cursor. */
    String owner = "";

    /** The owner's Unknowns that were given as unavailable, and that no later record covers. */
    final List<Named> withheld = new ArrayList<>();
  }

  /** A record, with the names of the region whose feed had it. */
  public record Named(VerdictJson names, Verdict record) {}

  private final Map<Key, Place> places = new HashMap<>();
  private final Map<Key, Place> owing = new LinkedHashMap<>();
  private @Nullable List<RegionCursors.Proof> listed;

  /** The proofs that lie in the spans of the first cursor; null until they have been read. */
  private @Nullable Map<Key, RangeSet> provedInSpans;

  private final PassedProofs passed;

  public ShownProofs(Cursor after) {
    passed = new PassedProofs(after.regional().proofs());
    listed = after.regional().shownProofs();
    for (RegionCursors.Proof proof : listed) {
      Key key = new Key(proof.rule(), proof.place());
      Place place = places.computeIfAbsent(key, _ -> new Place());
      place.owed.add(proof.fromMs(), proof.toMs() - 1);
      place.owner = proof.rule().isEmpty() ? proof.place() : "";
      owing.put(key, place);
    }
  }

  /** What the reader gets of the next record in the feed of the region whose mission this is. */
  public List<Verdict> pass(VerdictJson names, Verdict record) {
    Mission mission = names.mission();
    if (!mission.homes().isSlice() || record.rule() == Verdict.LIMITS) {
      return List.of(record);
    }
    Key key = keyOf(names, record);
    Place place = places.computeIfAbsent(key, _ -> new Place());
    place.owner = mission.homeOfPlace(record.rule(), record.place());
    if (!passed.isEmpty() && !mission.isForeign(record.rule(), record.place())) {
      passed.heard(key.rule, key.place, record);
    }
    if (!place.withheld.isEmpty()) {
      forgetWithheld(place, mission, record);
    }
    boolean owedBefore = !place.owed.isEmpty();
    List<Verdict> shown =
        mission.isForeign(record.rule(), record.place())
            ? ofProver(
                place,
                record,
                Selector.provedPart(mission, record)
                    .map(ShownProofs::timesOf)
                    .orElseGet(RangeSet::new))
            : ofOwner(key, place, new Named(names, record));
    if (owedBefore || !place.owed.isEmpty()) {
      owing.compute(key, (_, _) -> place.owed.isEmpty() ? null : place);
      listed = null;
    }
    return shown;
  }

  /** The same for a region whose proofs the reader is not shown. */
  public List<Verdict> passAside(VerdictJson names, Verdict record) {
    if (!Selector.isForeign(names.mission(), record.rule(), record.place())) {
      return pass(names, record);
    }
    Key key = keyOf(names, record);
    RangeSet news = timesOf(record).minus(places.getOrDefault(key, new Place()).violated);
    passed.add(key.rule, key.place, names.mission().homes().own(), news);
    return List.of();
  }

  /**
   * What the reader still gets of a record before its cursor, now that it is on that region's side.
   */
  public List<Verdict> makeUp(VerdictJson names, Verdict record) {
    if (record.answer() != Answer.VIOLATION
        || !Selector.isForeign(names.mission(), record.rule(), record.place())) {
      return List.of();
    }
    Key key = keyOf(names, record);
    RangeSet missed =
        passed.take(key.rule, key.place, names.mission().homes().own(), timesOf(record));
    return parts(record, missed.minus(places.getOrDefault(key, new Place()).owed)).stream()
        .flatMap(part -> pass(names, part).stream())
        .toList();
  }

  /**
   * Takes all that has been proved in the cursor's spans, as read from the regions. Returns the
   * Unknowns that were given as unavailable and prove to lie between those proofs.
   */
  public List<Named> narrowSpansTo(List<RegionCursors.Proof> proved) {
    if (provedInSpans != null) {
      return List.of();
    }
    Map<Key, RangeSet> byPlace = new HashMap<>();
    proved.forEach(
        proof ->
            byPlace
                .computeIfAbsent(new Key(proof.rule(), proof.place()), _ -> new RangeSet())
                .add(proof.fromMs(), proof.toMs() - 1));
    provedInSpans = byPlace;
    List<Named> due = new ArrayList<>();
    places.forEach(
        (key, place) -> {
          RangeSet known = byPlace.getOrDefault(key, new RangeSet());
          place.withheld.forEach(one -> due.addAll(without(one, known)));
          place.withheld.clear();
        });
    return due;
  }

  public boolean hasPassedAny() {
    return !passed.isEmpty();
  }

  private static Key keyOf(VerdictJson names, Verdict record) {
    return new Key(names.ruleName(record.rule()), names.placeName(record.rule(), record.place()));
  }

  /** For the cursor that follows the records so far. */
  public List<RegionCursors.Proof> forCursor() {
    return passed.isEmpty()
        ? owed()
        : Stream.concat(owed().stream(), passed.forCursor().stream()).toList();
  }

  private List<RegionCursors.Proof> owed() {
    if (listed == null) {
      boolean few =
          owing.values().stream().mapToInt(place -> place.owed.rangeCount()).sum() <= MOST_LISTED;
      List<RegionCursors.Proof> proofs = new ArrayList<>();
      Map<String, RangeSet> byOwner = new TreeMap<>();
      owing.forEach(
          (key, place) -> {
            if (few || place.owner.isEmpty()) {
              proofs.addAll(
                  each(
                      place.owed,
                      (fromMs, toMs) ->
                          new RegionCursors.Proof(key.rule, key.place, fromMs, toMs)));
            } else {
              byOwner
                  .computeIfAbsent(place.owner, _ -> new RangeSet())
                  .add(place.owed.first(0), place.owed.max());
            }
          });
      byOwner.forEach(
          (owner, times) ->
              proofs.add(new RegionCursors.Proof("", owner, times.first(0), times.max() + 1)));
      listed = List.copyOf(proofs);
    }
    return listed;
  }

  /** Where the owner has said Clear, the proof marks that, as the owner will once it arrives. */
  private static List<Verdict> ofProver(Place place, Verdict proof, RangeSet proved) {
    RangeSet times =
        proof.answer() == Answer.VIOLATION ? timesOf(proof).minus(place.violated) : new RangeSet();
    RangeSet open = times.sharedWith(proved).minus(place.cleared);
    place.owed.addAll(open);
    return Stream.concat(
            parts(
                Verdict.contradictedClear(proof.subject(), proof.events()),
                times.sharedWith(place.cleared))
                .stream(),
            parts(Selector.asProof(proof), open).stream())
        .toList();
  }

  private List<Verdict> ofOwner(Key key, Place place, Named told) {
    Verdict record = told.record;
    RangeSet times = timesOf(record);
    if (record.answer() == Answer.UNKNOWN) {
      RangeSet open = times.minus(place.owed);
      if (record.awaits() == Awaited.NOTHING) {
        // The place may have moved to a region whose feed is ahead.
        open = open.minus(place.cleared).minus(place.violated);
      }
      // A settled Unknown comes only once, so it is not withheld on a guess.
      RangeSet doubted = record.settled() ? new RangeSet() : mayBeProved(key, place, open);
      if (provedInSpans == null) {
        parts(record, doubted).forEach(part -> place.withheld.add(new Named(told.names, part)));
      }
      return Stream.concat(
              parts(record, open.minus(doubted)).stream(),
              parts(record.withAwaited(Awaited.PROOFS), doubted).stream())
          .sorted(Comparator.comparingLong(Verdict::fromMs))
          .toList();
    }
    if (record.answer() == Answer.CLEAR && !record.contradicted()) {
      RangeSet clear = times.minus(place.owed);
      place.cleared.addAll(clear);
      return parts(record, clear);
    }
    (record.answer() == Answer.CLEAR ? place.cleared : place.violated).addAll(times);
    place.owed.removeAll(times);
    return List.of(record);
  }

  /** Those of these times that the reader may have had as Violations before its first cursor. */
  private RangeSet mayBeProved(Key key, Place place, RangeSet times) {
    Place anyOfOwner = places.get(new Key("", place.owner));
    RangeSet inSpan = anyOfOwner == null ? new RangeSet() : times.sharedWith(anyOfOwner.owed);
    return provedInSpans == null
        ? inSpan
        : inSpan.sharedWith(provedInSpans.getOrDefault(key, new RangeSet()));
  }

  /** A later record of the owner, or a proof, takes the place of what was withheld. */
  private static void forgetWithheld(Place place, Mission mission, Verdict later) {
    if (later.answer() == Answer.VIOLATION || !mission.isForeign(later.rule(), later.place())) {
      List<Named> left =
          place.withheld.stream().flatMap(one -> without(one, timesOf(later)).stream()).toList();
      place.withheld.clear();
      place.withheld.addAll(left);
    }
  }

  private static List<Named> without(Named whole, RangeSet times) {
    return parts(whole.record, timesOf(whole.record).minus(times)).stream()
        .map(part -> new Named(whole.names, part))
        .toList();
  }

  private static RangeSet timesOf(Verdict record) {
    return RangeSet.of(record.fromMs(), record.toMs() - 1);
  }

  private static List<Verdict> parts(Verdict record, RangeSet times) {
    return each(times, (fromMs, toMs) -> record.over(fromMs, toMs, record.events()));
  }

  private static <T> List<T> each(RangeSet times, BiFunction<Long, Long, T> ofSpan) {
    return IntStream.range(0, times.rangeCount())
        .mapToObj(i -> ofSpan.apply(times.first(i), times.last(i) + 1))
        .toList();
  }
}
