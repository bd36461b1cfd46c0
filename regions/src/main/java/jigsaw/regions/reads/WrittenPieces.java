package jigsaw.regions.reads;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.function.Consumer;

/**
 * Turns an answer that is written to a stream into pieces of whole lines. The writer waits for its
 * reader.
 */
public final class WrittenPieces implements FarDesk.Pieces {
  private static final int PIECE_BYTES = 1 << 20;

  private final BlockingQueue<FarDesk.Piece> handed = new SynchronousQueue<>();
  private final Thread writer;

  private final class Sink extends OutputStream {
    private final ByteString.Output held = ByteString.newOutput();

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      held.write(bytes, offset, length);
      if (held.size() >= PIECE_BYTES && length > 0 && bytes[offset + length - 1] == '\n') {
        hand(false);
      }
    }

    void hand(boolean last) throws InterruptedIOException {
      try {
        handed.put(new FarDesk.Piece(held.toByteString(), last));
        held.reset();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the reader has gone");
      }
    }
  }

  /** The answer must put any failure of its own into the stream. */
  public WrittenPieces(Consumer<OutputStream> answer) {
    writer =
        Thread.startVirtualThread(
            () -> {
              Sink sink = new Sink();
              answer.accept(sink);
              try {
                sink.hand(true);
              } catch (InterruptedIOException readerHasGone) {
                // Nobody wants the rest.
              }
            });
  }

  @Override
  public FarDesk.Piece next() {
    try {
      return handed.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the node is stopping", e);
    }
  }

  @Override
  public void close() {
    writer.interrupt();
  }
}
