package jigsaw.decide.region.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.ProvedViolation;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import org.jspecify.annotations.Nullable;

/**
 * A part of another region's export, in this region's numbers.
 *
 * <p>Facts, breaches, proofs and out-of-bounds pieces count once and in any order, so they are
 * always taken. The rest is taken only by a shard that has had all that came before.
 *
 * @param changeNumber the version of this region's mission by which it was translated
 * @param history its {@code heardMs} holds for whoever has taken the step
 * @param step null if it goes ahead of its turn
 * @param report has no coverage
 * @param strangers the {@code BorderNames} that this region lacked, or knew otherwise than their
 *     home. What concerns them must be sent again once that changes
 * @param folded if given, by {@code HotPlaces.key}, the windows for which the region's coverage
 *     speaks from now on
 * @param views by guest squad, all that its replicas now say of it
 */
public record Import(
    String region,
    int changeNumber,
    ClockLag lag,
    HomeHistory history,
    @Nullable Step step,
    Report report,
    List<ProvedViolation> proofs,
    List<OutOfBoundsPiece> outOfBoundsPieces,
    List<OutOfBoundsArea> outOfBoundsAreas,
    List<Long> strangers,
    @Nullable Map<Long, RangeSet> folded,
    Map<Integer, List<List<Coverage>>> views) {
  private static final int HAS_STEP = 1;
  private static final int HAS_HISTORY = 2;

  /** Whoever has the export up to {@code after} has it, with this part, up to {@code through}. */
  public record Step(ExportPosition after, ExportPosition through) {}

  /** Only what comes with the log's end has coverage. */
  public boolean hasCoverage() {
    return folded != null || !views.isEmpty();
  }

  /** Its proofs, to go ahead of their turn. */
  public Import proofsAlone() {
    return new Import(
        region,
        changeNumber,
        lag,
        HomeHistory.NONE,
        null,
        Report.of(List.of()),
        proofs,
        List.of(),
        List.of(),
        List.of(),
        null,
        Map.of());
  }

  public int size() {
    return 1
        + report.facts().size()
        + report.doubts().size()
        + proofs.size()
        + views.values().stream().flatMap(List::stream).mapToInt(List::size).sum();
  }

  public void write(ByteWriter out) {
    lag.write(out.text(region).varint(changeNumber));
    boolean hasHistory = !history.equals(HomeHistory.NONE);
    out.u8((step != null ? HAS_STEP : 0) | (hasHistory ? HAS_HISTORY : 0));
    if (hasHistory) {
      history.write(out);
    }
    if (step != null) {
      step.after.write(out);
      step.through.write(out);
    }
    report.write(out);
    out.list(proofs, ProvedViolation::write)
        .list(outOfBoundsPieces, OutOfBoundsPiece::write)
        .list(outOfBoundsAreas, OutOfBoundsArea::write)
        .list(strangers, (name, to) -> to.int64(name));
    out.bool(folded != null);
    if (folded != null) {
      writeWindows(folded, out);
    }
    out.varint(views.size());
    views.forEach(
        (squad, all) ->
            out.varint(squad)
                .list(
                    all,
                    (view, to) -> new Report(List.of(), List.of(), List.of(), view).write(to)));
  }

  public static Import read(Rulebook rules, ByteReader in) {
    String region = in.text();
    int changeNumber = in.index();
    ClockLag lag = ClockLag.read(in);
    int parts = in.u8();
    return new Import(
        region,
        changeNumber,
        lag,
        (parts & HAS_HISTORY) != 0 ? HomeHistory.read(in) : HomeHistory.NONE,
        (parts & HAS_STEP) != 0 ? new Step(ExportPosition.read(in), ExportPosition.read(in)) : null,
        Report.read(rules, in),
        in.list(ProvedViolation::read),
        in.list(OutOfBoundsPiece::read),
        in.list(OutOfBoundsArea::read),
        in.list(ByteReader::int64),
        in.bool() ? readWindows(in) : null,
        readViews(rules, in));
  }

  private static Map<Integer, List<List<Coverage>>> readViews(Rulebook rules, ByteReader in) {
    Map<Integer, List<List<Coverage>>> views = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      views.put(in.index(), in.list(from -> Report.read(rules, from).coverage()));
    }
    return views;
  }

  public static void writeWindows(Map<Long, RangeSet> byPlace, ByteWriter out) {
    out.list(byPlace.entrySet(), (entry, to) -> entry.getValue().write(to.varint(entry.getKey())));
  }

  public static Map<Long, RangeSet> readWindows(ByteReader in) {
    Map<Long, RangeSet> byPlace = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      byPlace.put(in.varint(), RangeSet.read(in));
    }
    return byPlace;
  }
}
