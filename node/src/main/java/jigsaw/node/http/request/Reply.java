package jigsaw.node.http.request;

import io.javalin.http.Context;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import jigsaw.client.reading.ControlLine;
import jigsaw.files.text.Json;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.node.ObjectNode;

/**
 * The body of one answer, written from the request's own virtual thread. A reader that stops
 * reading blocks that thread alone, until the connection's idle timeout ends it.
 */
public final class Reply {
  private static final Logger LOG = LoggerFactory.getLogger(Reply.class);
  private static final long HEARTBEAT_MS = 1_000;
  private static final int PATIENCE_MS = 60_000;

  /** Without heartbeats, an answer must come before its reader gives up. */
  private static final int SILENT_PATIENCE_MS = 3_500;

  private static final String LINES = "application/x-ndjson";
  private static final String DOCUMENT = "application/json";

  private final Body body;
  private Runnable admit = () -> {};
  private final boolean heartbeatsPreferred;
  private @Nullable OutputStream stream;
  private long flushedNanos = System.nanoTime();
  private long writtenNanos = System.nanoTime();

  /** Answers one kind of request. */
  public interface Endpoint {
    void answer(Context request, Reply reply) throws IOException;
  }

  /** Writes one answer. */
  public interface Content {
    void writeTo(Reply reply) throws IOException;
  }

  private interface Body {
    OutputStream begin(String contentType) throws IOException;
  }

  private Reply(Body body, boolean heartbeatsPreferred) {
    this.heartbeatsPreferred = heartbeatsPreferred;
    this.body = body;
  }

  /** For a caller whose token may end meanwhile. {@code admit} then throws. */
  public static void serve(Context request, Runnable admit, Endpoint endpoint) {
    serve(
        request,
        (_, reply) -> {
          reply.admit = admit;
          try {
            endpoint.answer(request, reply);
          } catch (JacksonIOException readerHasGone) {
            throw readerHasGone;
          } catch (RuntimeException e) {
            throw Rights.asToldTo(Tokens.callerOf(request), ApiException.of(e));
          }
        });
  }

  /** A failure becomes an error status or, once a stream has begun, its last line. */
  public static void serve(Context request, Endpoint endpoint) {
    serve(
        new Reply(
            type -> request.contentType(type).res().getOutputStream(),
            ControlLine.HEARTBEATS_PREFERRED.equals(request.header("Prefer"))),
        reply -> endpoint.answer(request, reply));
  }

  /** For a reader in another region. Any failure is the last line. */
  public static void serve(OutputStream out, Content content) {
    Reply reply = new Reply(_ -> out, true);
    reply.stream = out;
    serve(reply, content);
  }

  private static void serve(Reply reply, Content content) {
    try {
      try {
        content.writeTo(reply);
      } catch (RuntimeException e) {
        if (reply.stream == null || e instanceof JacksonIOException) {
          throw e;
        }
        reply.line(ApiException.of(e).toLine());
      }
      if (reply.stream != null) {
        reply.stream.flush();
      }
    } catch (IOException | JacksonIOException e) {
      LOG.debug("a reader has gone: {}", e.toString());
    }
  }

  public void document(ObjectNode document) throws IOException {
    documentText(document.toString());
  }

  void documentText(String json) throws IOException {
    admit.run();
    begin(DOCUMENT).write(bytesOf(json));
  }

  public void line(String line) throws IOException {
    line(line.getBytes(StandardCharsets.UTF_8));
  }

  public void line(byte[] utf8) throws IOException {
    stream().write(utf8);
    stream().write('\n');
    writtenNanos = System.nanoTime();
  }

  /** Whether a heartbeat is due. */
  public boolean isQuiet() {
    return System.nanoTime() - writtenNanos >= TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_MS);
  }

  public void lines(List<byte[]> utf8) throws IOException {
    for (byte[] line : utf8) {
      line(line);
    }
  }

  public void end(ObjectNode summary) throws IOException {
    admit.run();
    line(ControlLine.END.format(summary));
  }

  /** Throws if the caller's token has ended, or a region has been added since the answer began. */
  public void admitAgain() {
    admit.run();
  }

  public void flush() throws IOException {
    stream().flush();
    flushedNanos = System.nanoTime();
  }

  public OutputStream stream() throws IOException {
    return begin(LINES);
  }

  public OutputStream begin(String contentType) throws IOException {
    if (stream == null) {
      stream = new BufferedOutputStream(body.begin(contentType));
    }
    return stream;
  }

  /** Waits for a part of a streamed answer, and meanwhile shows the reader that the node lives. */
  public <T> T await(CompletableFuture<T> part) throws IOException {
    return await(part, LINES, ControlLine.HEARTBEAT.format(Json.MAPPER.createObjectNode()));
  }

  /** Waits for a document's content. Its heartbeats are blank lines, which JSON ignores. */
  public <T> T awaitDocument(CompletableFuture<T> content) throws IOException {
    return await(content, DOCUMENT, "");
  }

  /**
   * Waits for an order's outcome. A heartbeat would fix the status at 200, so only a sender that
   * asks gets any.
   */
  public <T> T awaitOutcome(CompletableFuture<T> outcome) throws IOException {
    return heartbeatsPreferred ? awaitDocument(outcome) : awaitSilently(outcome, PATIENCE_MS);
  }

  private <T> T await(CompletableFuture<T> part, String contentType, String heartbeat)
      throws IOException {
    for (long waitedMs = 0; waitedMs < PATIENCE_MS; waitedMs += HEARTBEAT_MS) {
      admit.run();
      if (System.nanoTime() - flushedNanos >= TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_MS)) {
        begin(contentType).write(bytesOf(heartbeat));
        flush();
      }
      Optional<T> result = poll(part, HEARTBEAT_MS);
      if (result.isPresent()) {
        return result.get();
      }
    }
    throw tooSlow();
  }

  /** Waits without writing anything. */
  public static <T> T awaitSilently(CompletableFuture<T> part) {
    return awaitSilently(part, SILENT_PATIENCE_MS);
  }

  public static <T> T awaitSilently(CompletableFuture<T> part, long patienceMs) {
    return poll(part, patienceMs).orElseThrow(Reply::tooSlow);
  }

  private static <T> Optional<T> poll(CompletableFuture<T> part, long timeoutMs) {
    try {
      return Optional.of(part.get(timeoutMs, TimeUnit.MILLISECONDS));
    } catch (TimeoutException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw ApiException.unavailable("the node is stopping");
    } catch (ExecutionException e) {
      throw ApiException.of(Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  private static ApiException tooSlow() {
    return ApiException.unavailable("the node did not find the answer in time");
  }

  private static byte[] bytesOf(String line) {
    return (line + "\n").getBytes(StandardCharsets.UTF_8);
  }
}
