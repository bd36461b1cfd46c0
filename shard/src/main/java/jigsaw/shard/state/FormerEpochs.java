package jigsaw.shard.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.api.feed.Runs;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/**
 * What a shard knows of the answers that its region gave before it was taken over. Every record
 * passes through it on its way to a reader. Immutable.
 *
 * @param shownUntilMs by region that has been taken over: it may have shown a window that begins
 *     earlier as decided
 * @param clearSeconds by {@link HotPlaces#key}, when an old epoch that came back had said Clear
 */
public record FormerEpochs(Map<String, Long> shownUntilMs, Map<Long, RangeSet> clearSeconds) {
  public static final FormerEpochs NONE = new FormerEpochs(Map.of(), Map.of());

  /** Each time is the end of a window. */
  public FormerEpochs shownUntil(Map<String, Long> untilMs) {
    return new FormerEpochs(untilMs, clearSeconds);
  }

  /** That of the slice's own region, or 0. */
  public long ownShownUntilMs(Mission slice) {
    return shownUntilMs.getOrDefault(slice.homes().own(), 0L);
  }

  /** The latest of any region, or 0. */
  public long latestShownUntilMs() {
    return shownUntilMs.isEmpty() ? 0 : Collections.max(shownUntilMs.values());
  }

  public FormerEpochs withClears(List<Verdict.Subject> clears) {
    Map<Long, RangeSet> all = new TreeMap<>();
    clearSeconds.forEach((place, seconds) -> all.put(place, seconds.copy()));
    for (Verdict.Subject clear : clears) {
      all.computeIfAbsent(HotPlaces.key(clear.rule(), clear.place()), _ -> new RangeSet())
          .add(clear.fromMs() / 1000, clear.toMs() / 1000 - 1);
    }
    return new FormerEpochs(shownUntilMs, all);
  }

  /**
   * An Unknown that may have been shown as decided is unavailable, as is a Violation's evidence,
   * and a Violation that was shown as Clear is marked. A Clear stands if its evidence had expired
   * before it could be handed over.
   */
  public List<Verdict> present(Mission mission, List<Verdict> records) {
    if (shownUntilMs.isEmpty()) {
      return records;
    }
    List<Verdict> shown = new ArrayList<>(records.size());
    for (Verdict record : records) {
      if (lacksOnlyExpired(record)) {
        split(record, part -> Verdict.clear(part.subject(), false), shown);
      } else if (lacksEvidence(record)) {
        shown.addAll(withhold(mission, record));
      } else if (record.answer() == Answer.VIOLATION && record.rule() != Verdict.LIMITS) {
        withholdEvidence(mission, record)
            .forEach(part -> split(part, Verdict::asContradicted, shown));
      } else {
        shown.add(record);
      }
    }
    return shown;
  }

  /** The Unknown, of which the part that may have been shown as decided is unavailable. */
  public List<Verdict> withhold(Mission mission, Verdict unknown) {
    return withhold(unknown, mayHaveBeenShownUntilMs(mission, unknown));
  }

  /** Only a place's owner says that a Violation's evidence is complete. */
  private List<Verdict> withholdEvidence(Mission mission, Verdict violation) {
    return violation.settled()
            || mission.isForeign(violation.rule(), violation.place())
            || !FormatChange.UNAVAILABLE_EVIDENCE.isInUse()
        ? List.of(violation)
        : withhold(violation, ownShownUntilMs(mission));
  }

  private static List<Verdict> withhold(Verdict record, long shownUntilMs) {
    long untilMs = Math.min(record.toMs(), shownUntilMs);
    if (untilMs <= record.fromMs()) {
      return List.of(record);
    }
    Verdict withheld = Runs.part(record, record.fromMs(), untilMs).asUnavailable();
    return untilMs == record.toMs()
        ? List.of(withheld)
        : List.of(withheld, Runs.part(record, untilMs, record.toMs()));
  }

  public void writeClears(ByteWriter out) {
    out.list(
        clearSeconds.entrySet(), (place, to) -> place.getValue().write(to.varint(place.getKey())));
  }

  public static FormerEpochs readClears(ByteReader in) {
    Map<Long, RangeSet> all = new TreeMap<>();
    for (int left = in.remaining() == 0 ? 0 : in.count(); left > 0; left--) {
      all.put(in.varint(), RangeSet.read(in));
    }
    return new FormerEpochs(Map.of(), all);
  }

  /**
   * A neighbour proved only what its own agents had done. A record may come without its blockers.
   */
  private long mayHaveBeenShownUntilMs(Mission mission, Verdict record) {
    Stream<String> others =
        record.missing().isEmpty()
            ? shownUntilMs.keySet().stream()
            : record.missing().stream().map(gap -> mission.homeOfAgent(gap.agent()));
    return Stream.concat(Stream.of(mission.homes().own()), others)
        .mapToLong(region -> shownUntilMs.getOrDefault(region, 0L))
        .max()
        .orElseThrow();
  }

  /** For the doubt that whole logs record, see {@link UnheardNews}. */
  private static boolean lacksEvidence(Verdict record) {
    return record.answer() == Answer.UNKNOWN
        && (!record.settled()
            || record.missing().stream().anyMatch(gap -> gap.cause().mayTurnUp()));
  }

  private static boolean lacksOnlyExpired(Verdict record) {
    return record.answer() == Answer.UNKNOWN
        && record.settled()
        && !record.missing().isEmpty()
        && record.missing().stream().allMatch(gap -> gap.cause() == Missing.Cause.EXPIRED);
  }

  private void split(Verdict record, UnaryOperator<Verdict> whereClear, List<Verdict> out) {
    RangeSet clear =
        clearSeconds.getOrDefault(HotPlaces.key(record.rule(), record.place()), new RangeSet());
    for (long from = record.fromMs() / 1000, to; from < record.toMs() / 1000; from = to) {
      boolean wasClear = clear.contains(from);
      to =
          Math.min(
              record.toMs() / 1000, wasClear ? clear.nextAbsent(from) : clear.nextPresent(from));
      Verdict part = Runs.part(record, from * 1000, to * 1000);
      out.add(wasClear ? whereClear.apply(part) : part);
    }
  }
}
