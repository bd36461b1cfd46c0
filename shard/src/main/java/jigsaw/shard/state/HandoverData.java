package jigsaw.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import jigsaw.api.feed.RecordCodec;
import jigsaw.core.report.Breach;
import jigsaw.core.report.ProvedViolation;
import jigsaw.core.report.Report;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.DeciderView;
import jigsaw.decide.region.state.ClockLag;
import jigsaw.decide.region.state.HomeHistory;
import jigsaw.decide.region.state.Import;
import jigsaw.schema.shard.StoredRecollection;

/**
 * What an old epoch of the region has handed over, in this one's numbers. It may be taken any
 * number of times.
 *
 * @param changeNumber the version of the mission by which it was translated
 * @param records its Clears, and its marks for this epoch's; its breaches of limits, and its other
 *     Violations that this epoch has not shown; and, marked as contradicted, this epoch's
 *     Violations from before it knew of such a Clear
 */
public record HandoverData(int changeNumber, List<Verdict> records) implements ShardInput {
  public byte[] encode() {
    return StoredRecollection.newBuilder()
        .setChangeNumber(changeNumber)
        .setRecords(Protos.bytes(out -> RecordCodec.write(records, out)))
        .build()
        .toByteArray();
  }

  public static HandoverData decode(byte[] bytes) {
    StoredRecollection stored = Protos.parse(StoredRecollection.parser(), bytes);
    return new HandoverData(
        stored.getChangeNumber(), RecordCodec.read(Protos.reader(stored.getRecords())));
  }

  List<Verdict.Subject> clears() {
    return records.stream()
        .filter(record -> record.answer() == Answer.CLEAR)
        .map(Verdict::subject)
        .toList();
  }

  /** They are adopted as a neighbour's are, so one that meets a Clear marks it. */
  Import proofs(Mission mission) {
    List<ProvedViolation> proofs =
        records.stream()
            .filter(record -> record.answer() == Answer.VIOLATION && !record.contradicted())
            .filter(record -> record.rule() != Verdict.LIMITS)
            .map(
                record ->
                    new ProvedViolation(
                        record.rule(),
                        record.place(),
                        mission.windowOf(record.fromMs()),
                        mission.windowOf(record.toMs()),
                        record.events()))
            .toList();
    Report breaches = new Report(List.of(), List.of(), breaches(mission), List.of());
    return new Import(
        mission.homes().own(),
        changeNumber,
        ClockLag.NONE,
        HomeHistory.NONE,
        null,
        breaches,
        proofs,
        List.of(),
        List.of(),
        List.of(),
        null,
        Map.of());
  }

  /**
   * They hold under any version, since the limit that was broken may be in an order that is lost.
   */
  private List<Breach> breaches(Mission mission) {
    List<Breach> breaches = new ArrayList<>();
    for (Verdict record : records) {
      Limit broke = record.broke();
      if (broke != null) {
        LongStream.range(mission.windowOf(record.fromMs()), mission.windowOf(record.toMs()))
            .forEach(
                window -> breaches.add(new Breach(record.place(), window, broke, record.events())));
      }
    }
    return breaches;
  }

  /** An open one that has settled meanwhile was marked then. */
  List<Verdict> marks(DeciderView view) {
    List<Verdict> marks = new ArrayList<>();
    for (Verdict record : records.stream().filter(one -> one.rule() != Verdict.LIMITS).toList()) {
      long fromMs =
          record.settled()
              ? record.fromMs()
              : Math.max(record.fromMs(), view.settledThroughMs(record.rule(), record.place()));
      boolean isMarked =
          record.answer() == Answer.CLEAR ? !record.isAllClear() : record.contradicted();
      if (isMarked && fromMs < record.toMs()) {
        marks.add(record.over(fromMs, record.toMs(), record.events()));
      }
    }
    return marks;
  }
}
