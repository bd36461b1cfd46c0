package jigsaw.peer.job;

import java.io.IOException;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.Value;

/**
 * What crosses Flink's shuffle: something that counts at one place over {@code [fromMs, toMs)}. It
 * writes itself, so neither reflection nor Kryo is on the path.
 */
public final class PlacePiece implements Value {
  private static final long serialVersionUID = 1;

  int key;
  long fromMs;
  long toMs;

  /** The kind for a site, the amount for a zone, the agent for a cell. */
  long what;

  /** For Flink. */
  public PlacePiece() {}

  PlacePiece(int key, long fromMs, long toMs, long what) {
    this.key = key;
    this.fromMs = fromMs;
    this.toMs = toMs;
    this.what = what;
  }

  @Override
  public void write(DataOutputView out) throws IOException {
    out.writeInt(key);
    out.writeLong(fromMs);
    out.writeLong(toMs);
    out.writeLong(what);
  }

  @Override
  public void read(DataInputView in) throws IOException {
    key = in.readInt();
    fromMs = in.readLong();
    toMs = in.readLong();
    what = in.readLong();
  }
}
