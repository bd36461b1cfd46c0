package jigsaw.evidence.state;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.wire.report.ToShard.Prerequisite;

/**
 * All that a stripe had reported at one moment: for each shard, how much was committed, and the
 * partial state that was not. It stays encoded until a takeover needs it.
 */
public final class OpenReports {
  /** One shard's part. */
  public record OfShard(List<Prerequisite> committed, List<Report> uncommitted) {}

  private final byte[] encoded;

  private OpenReports(byte[] encoded) {
    this.encoded = encoded;
  }

  public static OpenReports of(List<OfShard> byShard) {
    ByteWriter out = new ByteWriter();
    out.list(
        byShard,
        (shard, to) ->
            to.list(shard.committed, Prerequisite::write).list(shard.uncommitted, Report::write));
    return new OpenReports(out.toBytes());
  }

  public List<OfShard> byShard(Rulebook rulebook) {
    return new ByteReader(encoded)
        .list(
            in -> new OfShard(in.list(Prerequisite::read), in.list(r -> Report.read(rulebook, r))));
  }

  public int sizeBytes() {
    return encoded.length;
  }

  public void write(ByteWriter out) {
    out.blob(encoded);
  }

  public static OpenReports read(ByteReader in) {
    return new OpenReports(in.blob());
  }
}
