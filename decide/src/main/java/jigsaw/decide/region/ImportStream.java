package jigsaw.decide.region;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.decide.region.state.ExportPosition;
import jigsaw.decide.region.state.Import;

/**
 * How far a shard has taken one region's export.
 *
 * <p>Regions hear of an order at different times, so an export may name a log or a place that the
 * shard lacks, or knows by other terms. To wait would stop the border for good if that order was
 * lost. So the stream goes on, and notes where each such stranger was first named. Once an order
 * changes what the shard knows of it, the stream goes back there.
 */
final class ImportStream {
  final ClockOffsets offsets = new ClockOffsets();

  private ExportPosition held = ExportPosition.START;

  /** By name, where the stream was before it. Oldest first. */
  private final Map<Long, ExportPosition> strangers = new LinkedHashMap<>();

  ExportPosition held() {
    return held;
  }

  /** Returns whether the step brings the stream on. */
  boolean take(Import.Step step, List<Long> named) {
    if (!held.includes(step.after()) || held.includes(step.through())) {
      return false;
    }
    named.forEach(name -> strangers.putIfAbsent(name, held));
    held = step.through();
    return true;
  }

  /** Goes back to before the first of these names, and returns whether any was a stranger. */
  boolean rewindFor(LongPredicate names) {
    boolean found = false;
    for (var all = strangers.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Long, ExportPosition> stranger = all.next();
      if (!found && names.test(stranger.getKey())) {
        found = true;
        held = stranger.getValue();
      }
      if (found) {
        all.remove();
      }
    }
    return found;
  }

  void rewindToStart() {
    held = ExportPosition.START;
    strangers.clear();
  }

  void write(ByteWriter out) {
    held.write(out);
    offsets.write(out);
    out.list(strangers.entrySet(), (entry, to) -> entry.getValue().write(to.int64(entry.getKey())));
  }

  static ImportStream read(ByteReader in) {
    ImportStream stream = new ImportStream();
    stream.held = ExportPosition.read(in);
    stream.offsets.restore(in);
    for (int left = in.count(); left > 0; left--) {
      stream.strangers.put(in.int64(), ExportPosition.read(in));
    }
    return stream;
  }
}
