package jigsaw.squad;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** The form in which snapshots go to standbys and into checkpoints. */
final class Snapshots {
  private static final int HEAD_BYTES = 32;

  private Snapshots() {}

  /** Enough room for {@link #write}. */
  static int sizeBytes(Collection<Snapshot> snapshots) {
    return HEAD_BYTES
        + snapshots.stream().mapToInt(one -> HEAD_BYTES + one.fold().length).sum()
        + snapshots.stream()
            .map(Snapshot::open)
            .distinct()
            .mapToInt(open -> HEAD_BYTES + open.sizeBytes())
            .sum();
  }

  static void write(Collection<Snapshot> snapshots, ByteWriter out) {
    Map<OpenReports, List<Snapshot>> together = new LinkedHashMap<>();
    snapshots.forEach(one -> together.computeIfAbsent(one.open(), _ -> new ArrayList<>()).add(one));
    out.varint(together.size());
    together.forEach(
        (open, group) -> {
          open.write(out);
          out.list(group, (one, to) -> to.varint(one.squad()).varint(one.size()).blob(one.fold()));
        });
  }

  static List<Snapshot> read(ByteReader in) {
    List<Snapshot> snapshots = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      OpenReports open = OpenReports.read(in);
      snapshots.addAll(in.list(one -> new Snapshot(one.index(), one.varint(), one.blob(), open)));
    }
    return snapshots;
  }
}
