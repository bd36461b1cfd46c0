package jigsaw.core.bytes;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Encodes a large state as it is at one moment, a piece at a time, while that state goes on
 * changing. Its owner calls {@code Pieces.keep} before it changes a piece.
 */
public final class DeferredWriter {
  private final List<byte[][]> sections = new ArrayList<>();
  private final Deque<Pieces> unfinished = new ArrayDeque<>();
  private final ByteWriter direct = new ByteWriter();

  /** Numbered pieces that follow one another. It lets go of their bytes once it has them all. */
  public static final class Pieces {
    private static final byte[][] NOTHING = {};

    private final ObjIntConsumer<ByteWriter> write;
    private ByteWriter scratch = new ByteWriter();
    private byte[][] encoded;
    private int next;

    private Pieces(byte[][] encoded, ObjIntConsumer<ByteWriter> write) {
      this.encoded = encoded;
      this.write = write;
    }

    public static Pieces none() {
      return new Pieces(NOTHING, (_, _) -> {});
    }

    /** Encodes the piece now, if it is one of these and is not encoded yet. */
    public void keep(int piece) {
      if (piece >= 0 && piece < encoded.length && encoded[piece] == null) {
        scratch.clear();
        write.accept(scratch, piece);
        encoded[piece] = scratch.toBytes();
      }
    }

    public void keepAll() {
      while (keepNext()) {}
    }

    private boolean keepNext() {
      keep(next++);
      if (next >= encoded.length && encoded.length > 0) {
        encoded = NOTHING;
        scratch = new ByteWriter();
      }
      return encoded.length > 0;
    }
  }

  /** For what is written at once. It follows all that was written or deferred before. */
  public ByteWriter now() {
    return direct;
  }

  public Pieces later(int count, ObjIntConsumer<ByteWriter> write) {
    Pieces pieces = new Pieces(new byte[count][], write);
    sections.add(new byte[][] {direct.toBytes()});
    direct.clear();
    sections.add(pieces.encoded);
    unfinished.add(pieces);
    return pieces;
  }

  /** Encodes one more piece, and says whether any are left. */
  public boolean advance() {
    if (!unfinished.isEmpty() && !unfinished.getFirst().keepNext()) {
      unfinished.removeFirst();
    }
    return !unfinished.isEmpty();
  }

  /** Encodes what is left. If nothing is, any thread may call this. */
  public byte[] toBytes() {
    unfinished.forEach(Pieces::keepAll);
    List<byte[]> pieces = sections.stream().flatMap(Arrays::stream).toList();
    ByteBuffer whole =
        ByteBuffer.allocate(pieces.stream().mapToInt(piece -> piece.length).sum() + direct.size());
    pieces.forEach(whole::put);
    return whole.put(direct.array(), 0, direct.size()).array();
  }
}
