package jigsaw.mission.shard;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.decide.Decider;
import jigsaw.core.decide.Recall;
import jigsaw.core.decide.TaskScope;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.wire.report.StreamPosition;

/**
 * One entry of a shard's log: its input since the last one, then a decision at this time.
 *
 * @param urgent facts and breaches that go ahead of their reports, which bring them again
 * @param workUnits how much routine work follows that
 */
record Entry(
    long timeMs,
    Report urgent,
    List<StreamReport> reports,
    List<EventResponse> eventResponses,
    List<Recall.Part> recalled,
    long workUnits,
    TaskScope scope) {
  static final int FIRST_FORMAT = 1;
  static final Report NOTHING_URGENT = Report.of(List.of());

  /** An entry says by its format how it is decided. */
  private static final int FORMAT = Decider.VERSION;

  /**
   * A report and its place in its stream.
   *
   * @param replaces matters only in report 1, as does {@code base}
   */
  record StreamReport(
      Source source, long stream, long replaces, StreamPosition base, long number, Report report) {
    /** Whether it is that stream's next report, or the first of a stream that replaces it. */
    boolean follows(StreamPosition held) {
      return stream == held.stream()
          ? number == held.through() + 1
          : number == 1 && replaces == held.stream();
    }

    StreamPosition position() {
      return new StreamPosition(stream, number);
    }

    StreamReport with(Report other) {
      return new StreamReport(source, stream, replaces, base, number, other);
    }

    private void write(ByteWriter out) {
      source.write(out);
      out.int64(stream).varint(number).varint(number == 1 ? replaces : 0);
      base.write(out);
      report.write(out);
    }

    private static StreamReport read(int format, Rulebook rules, ByteReader in) {
      Source source = Source.read(in);
      long stream = in.int64();
      long number = in.varint();
      return new StreamReport(
          source,
          stream,
          in.varint(),
          StreamPosition.read(in),
          number,
          format == FIRST_FORMAT ? Report.readFirstVersion(rules, in) : Report.read(rules, in));
    }
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter(512).u8(FORMAT).varint(timeMs);
    urgent.write(out);
    out.list(reports, StreamReport::write)
        .list(eventResponses, EventResponse::write)
        .list(recalled, Recall.Part::write)
        .varint(workUnits);
    scope.write(out);
    return out.toBytes();
  }

  static Entry read(Rulebook rules, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int format = in.versionUpTo(FORMAT, "an entry of a shard's log");
    return new Entry(
        in.varint(),
        format < 4 ? NOTHING_URGENT : Report.read(rules, in),
        in.list(from -> StreamReport.read(format, rules, from)),
        in.list(from -> EventResponse.read(from, format)),
        format < 3 ? List.of() : in.list(Recall.Part::read),
        format < 3 ? 0 : in.varint(),
        format < 4 ? TaskScope.ALL : TaskScope.read(in));
  }
}
