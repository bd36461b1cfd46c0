package jigsaw.evidence.checkpoint;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.evidence.state.FoldSnapshot;
import jigsaw.evidence.state.OpenReports;

/** The form in which snapshots go to standbys and into checkpoints. */
final class FoldSnapshotCodec {
  private static final int HEAD_BYTES = 32;

  private FoldSnapshotCodec() {}

  /** Enough room for {@link #write}. */
  static int sizeBytes(Collection<FoldSnapshot> snapshots) {
    return HEAD_BYTES
        + snapshots.stream().mapToInt(one -> HEAD_BYTES + one.fold().length).sum()
        + snapshots.stream()
            .map(FoldSnapshot::open)
            .distinct()
            .mapToInt(open -> HEAD_BYTES + open.sizeBytes())
            .sum();
  }

  static void write(Collection<FoldSnapshot> snapshots, ByteWriter out) {
    Map<OpenReports, List<FoldSnapshot>> together = new LinkedHashMap<>();
    snapshots.forEach(one -> together.computeIfAbsent(one.open(), _ -> new ArrayList<>()).add(one));
    out.varint(together.size());
    together.forEach(
        (open, group) -> {
          open.write(out);
          out.list(group, (one, to) -> to.varint(one.squad()).varint(one.size()).blob(one.fold()));
        });
  }

  static List<FoldSnapshot> read(ByteReader in) {
    List<FoldSnapshot> snapshots = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      OpenReports open = OpenReports.read(in);
      snapshots.addAll(
          in.list(one -> new FoldSnapshot(one.index(), one.varint(), one.blob(), open)));
    }
    return snapshots;
  }
}
