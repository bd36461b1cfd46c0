package jigsaw.regions.reads;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.zip.InflaterInputStream;
import jigsaw.api.proto.RegionMessages;
import jigsaw.control.region.RegionAwayException;
import jigsaw.schema.view.SliceVersion;
import jigsaw.schema.view.ViewCall;
import jigsaw.schema.view.ViewPiece;
import jigsaw.schema.view.ViewQuestion;
import org.jspecify.annotations.Nullable;

/** Another region's answer, fetched a piece at a time. It has one reader. */
public final class FarAnswer implements AutoCloseable {
  private final FarCalls calls;
  private final String region;
  private @Nullable CompletableFuture<byte[]> first;
  private ViewPiece latest = ViewPiece.getDefaultInstance();

  /** Asks at once, so that several regions work side by side. */
  public FarAnswer(FarCalls calls, String region, ViewQuestion question) {
    this.calls = calls;
    this.region = region;
    first = calls.call(region, ViewCall.newBuilder().setQuestion(question).build().toByteArray());
  }

  public boolean hasNext() {
    return first != null || latest.getAnswer() != 0;
  }

  /** Blocks, and throws {@link RegionAwayException} or {@link FarRefusalException}. */
  public byte[] next() {
    CompletableFuture<byte[]> asked =
        first != null
            ? first
            : calls.call(
                region, ViewCall.newBuilder().setNext(latest.getAnswer()).build().toByteArray());
    first = null;
    try {
      latest = RegionMessages.parse(ViewPiece.parser(), asked.join());
    } catch (CompletionException e) {
      throw e.getCause() instanceof RegionAwayException away ? away : e;
    }
    if (latest.getRefusalStatus() != 0) {
      throw new FarRefusalException(latest.getRefusalStatus(), latest.getRefusal());
    }
    try (InputStream in = new InflaterInputStream(latest.getContent().newInput())) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Of a slice that can name all that the pieces so far give by number. */
  public SliceVersion slice() {
    return latest.getSlice();
  }

  @Override
  public void close() {
    if (first != null) {
      var _ = first.thenAccept(unread -> end(RegionMessages.parse(ViewPiece.parser(), unread)));
    } else {
      end(latest);
    }
  }

  private void end(ViewPiece last) {
    if (last.getAnswer() != 0) {
      var _ =
          calls.call(
              region, ViewCall.newBuilder().setClose(last.getAnswer()).build().toByteArray());
    }
  }
}
