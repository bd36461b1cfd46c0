package jigsaw.regions.reads;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.DeflaterOutputStream;
import jigsaw.api.proto.RegionMessages;
import jigsaw.schema.view.SliceVersion;
import jigsaw.schema.view.ViewCall;
import jigsaw.schema.view.ViewPiece;
import jigsaw.schema.view.ViewQuestion;

/**
 * Answers other regions' questions. A long answer is made a piece at a time, as it is asked for.
 */
public final class FarDesk {
  /** As long as a reader may stall. */
  private static final Duration IDLE = Duration.ofMinutes(2);

  private static final int MOST_OPEN = 8192;

  /** One answer. Its calls may block, and come one at a time. */
  public interface Pieces {
    Piece next();

    default void close() {}
  }

  /** A part of an answer. */
  public record Piece(ByteString content, boolean last) {}

  private record Open(Pieces pieces, long sinceNanos) {}

  private final Function<ViewQuestion, Pieces> answers;
  private final Supplier<SliceVersion> version;

  /** An answer is taken out while its next piece is made. */
  private final Map<Long, Open> open = new ConcurrentHashMap<>();

  /**
   * If an answer throws anything but {@link FarRefusalException}, the asker tries another node.
   *
   * @param version of this region's slice
   */
  public FarDesk(Function<ViewQuestion, Pieces> answers, Supplier<SliceVersion> version) {
    this.answers = answers;
    this.version = version;
  }

  public CompletableFuture<byte[]> answer(byte[] request) {
    return CompletableFuture.supplyAsync(
        () -> take(RegionMessages.parse(ViewCall.parser(), request)).toByteArray(),
        Thread::startVirtualThread);
  }

  /** Forgets the answers whose askers have gone without a word. */
  public void sweep() {
    open.forEach(
        (number, answer) -> {
          if (System.nanoTime() - answer.sinceNanos > IDLE.toNanos()
              && open.remove(number, answer)) {
            answer.pieces.close();
          }
        });
  }

  private ViewPiece take(ViewCall call) {
    try {
      if (call.getStepCase() == ViewCall.StepCase.STEP_NOT_SET) {
        return ViewPiece.getDefaultInstance();
      }
      if (call.hasQuestion()) {
        if (open.size() >= MOST_OPEN) {
          throw new IllegalStateException("it has too many readers in other regions");
        }
        return next(answers.apply(call.getQuestion()));
      }
      Open answer = open.remove(call.hasNext() ? call.getNext() : call.getClose());
      if (answer == null) {
        throw new IllegalStateException("the node that began the answer has gone");
      }
      if (call.hasNext()) {
        return next(answer.pieces);
      }
      answer.pieces.close();
      return ViewPiece.getDefaultInstance();
    } catch (FarRefusalException e) {
      return ViewPiece.newBuilder()
          .setRefusalStatus(e.status())
          .setRefusal(String.valueOf(e.getMessage()))
          .build();
    }
  }

  /** Each piece has a number of its own, so a request that comes twice cannot use up another. */
  private ViewPiece next(Pieces pieces) {
    long number = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    Piece piece = pieces.next();
    if (!piece.last) {
      open.put(number, new Open(pieces, System.nanoTime()));
    }
    ByteString.Output packed = ByteString.newOutput();
    try (OutputStream out = new DeflaterOutputStream(packed)) {
      piece.content.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ViewPiece.newBuilder()
        .setAnswer(piece.last ? 0 : number)
        .setContent(packed.toByteString())
        .setSlice(version.get())
        .build();
  }
}
