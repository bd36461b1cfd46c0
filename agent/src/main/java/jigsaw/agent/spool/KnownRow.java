package jigsaw.agent.spool;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * The agent's latest roster row that any run has known. A new run may begin with an older one.
 *
 * @param fromMs when it came into force, or 0 for the first
 * @param actions the words of {@link jigsaw.core.log.Concerns} for what it and the rules allow
 */
public record KnownRow(long fromMs, List<String> actions) {
  void write(ByteWriter out) {
    out.varint(fromMs).list(actions, (word, to) -> to.text(word));
  }

  static KnownRow read(ByteReader in) {
    return new KnownRow(in.varint(), in.list(ByteReader::text));
  }
}
