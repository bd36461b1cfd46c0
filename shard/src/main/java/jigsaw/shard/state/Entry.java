package jigsaw.shard.state;

import java.util.List;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.decide.TaskScope;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.decide.region.state.Import;
import jigsaw.schema.shard.StoredBatch;
import jigsaw.schema.shard.StoredReport;
import jigsaw.wire.report.StreamPosition;

/**
 * A shard's input since the last entry, to be decided at this time.
 *
 * @param urgent facts and breaches that go ahead of their reports, which bring them again
 * @param workUnits how much routine work follows that
 * @param exportHistory see {@code Border.beginHistory}, or {@link #SAME_HISTORY}
 */
public record Entry(
    long timeMs,
    Report urgent,
    List<StreamReport> reports,
    List<EventResponse> eventResponses,
    List<ArchiveRead.Part> readBack,
    long workUnits,
    TaskScope scope,
    List<Import> imports,
    long exportHistory)
    implements ShardInput {
  public static final Report NOTHING_URGENT = Report.of(List.of());
  public static final long SAME_HISTORY = 0;

  /** One with nothing that concerns other regions. */
  public Entry(
      long timeMs,
      Report urgent,
      List<StreamReport> reports,
      List<EventResponse> eventResponses,
      List<ArchiveRead.Part> readBack,
      long workUnits,
      TaskScope scope) {
    this(
        timeMs,
        urgent,
        reports,
        eventResponses,
        readBack,
        workUnits,
        scope,
        List.of(),
        SAME_HISTORY);
  }

  /** About how many facts and seals it brings. */
  public long items() {
    long items = urgent.facts().size();
    for (StreamReport next : reports) {
      items += next.report().weight();
    }
    for (Import part : imports) {
      items += part.size();
    }
    return items;
  }

  public Entry beginning(long history) {
    return new Entry(
        timeMs, urgent, reports, eventResponses, readBack, workUnits, scope, imports, history);
  }

  /**
   * A report and its place in its stream.
   *
   * @param replaces matters only in report 1, as does {@code base}
   */
  public record StreamReport(
      Source source, long stream, long replaces, StreamPosition base, long number, Report report) {
    /** Whether it is that stream's next report, or the first of a stream that replaces it. */
    public boolean follows(StreamPosition held) {
      return stream == held.stream()
          ? number == held.through() + 1
          : number == 1 && replaces == held.stream();
    }

    public StreamPosition position() {
      return new StreamPosition(stream, number);
    }

    public StreamReport with(Report other) {
      return new StreamReport(source, stream, replaces, base, number, other);
    }

    private StoredReport stored() {
      return StoredReport.newBuilder()
          .setNode(source.node())
          .setStripe(source.stripe())
          .setStream(stream)
          .setNumber(number)
          .setReplaces(number == 1 ? replaces : 0)
          .setBaseStream(base.stream())
          .setBaseThrough(base.through())
          .setReport(Protos.bytes(report::write))
          .build();
    }

    private static StreamReport of(StoredReport stored, Rulebook rules) {
      return headOf(stored).with(Report.read(rules, Protos.reader(stored.getReport())));
    }

    /** Its place in its stream, with an empty report. */
    static StreamReport headOf(StoredReport stored) {
      return new StreamReport(
          new Source(stored.getNode(), stored.getStripe()),
          stored.getStream(),
          stored.getReplaces(),
          stored.getBaseThrough() == 0
              ? StreamPosition.NONE
              : new StreamPosition(stored.getBaseStream(), stored.getBaseThrough()),
          stored.getNumber(),
          NOTHING_URGENT);
    }
  }

  StoredBatch stored() {
    StoredBatch.Builder stored =
        StoredBatch.newBuilder()
            .setTimeMs(timeMs)
            .setUrgent(Protos.bytes(urgent::write))
            .setWorkUnits(workUnits)
            .setSettlesLatest(scope.settlesLatest())
            .setAnnounces(scope.announces())
            .setExportHistory(exportHistory);
    imports.forEach(part -> stored.addImports(Protos.bytes(part::write)));
    reports.forEach(report -> stored.addReports(report.stored()));
    eventResponses.forEach(response -> stored.addEventResponses(Protos.bytes(response::write)));
    readBack.forEach(part -> stored.addRecalled(Protos.bytes(part::write)));
    return stored.build();
  }

  static Entry of(StoredBatch stored, Rulebook rules) {
    return new Entry(
        stored.getTimeMs(),
        Report.read(rules, Protos.reader(stored.getUrgent())),
        stored.getReportsList().stream().map(report -> StreamReport.of(report, rules)).toList(),
        stored.getEventResponsesList().stream()
            .map(Protos::reader)
            .map(EventResponse::read)
            .toList(),
        stored.getRecalledList().stream().map(Protos::reader).map(ArchiveRead.Part::read).toList(),
        stored.getWorkUnits(),
        new TaskScope(stored.getSettlesLatest(), stored.getAnnounces()),
        stored.getImportsList().stream()
            .map(part -> Import.read(rules, Protos.reader(part)))
            .toList(),
        stored.getExportHistory());
  }
}
