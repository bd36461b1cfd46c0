package jigsaw.node.http.request;

import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.client.reading.ControlLine;
import jigsaw.control.region.RegionAwayException;
import jigsaw.files.text.Json;
import jigsaw.regions.reads.FarRefusalException;
import jigsaw.shard.answer.RollupTooLargeException;
import jigsaw.shard.answer.UnavailableException;
import org.slf4j.LoggerFactory;

/** A request that fails, with the status and the message that its sender gets. */
public final class ApiException extends RuntimeException {
  private final HttpStatus status;

  public ApiException(HttpStatus status, String message) {
    super(message);
    this.status = status;
  }

  /** What the sender is told of any failure. One that nobody expected goes to the log. */
  public static ApiException of(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case ApiException known -> known;
      case CompletionException wrapped when wrapped.getCause() != null ->
          of(Objects.requireNonNull(wrapped.getCause()));
      case RollupTooLargeException e -> badRequest(String.valueOf(e.getMessage()));
      case FarRefusalException refusal ->
          new ApiException(HttpStatus.forStatus(refusal.status()), message);
      case RegionAwayException _,
          UnavailableException _,
          UnreachableException _,
          TimeoutException _ ->
          unavailable(message);
      case RefusedException _ -> notFound(message);
      case RefusedChangeException _ -> new ApiException(HttpStatus.CONFLICT, message);
      case HttpResponseException http
          when http.getStatus() == HttpStatus.CONTENT_TOO_LARGE.getCode() ->
          new ApiException(
              HttpStatus.CONTENT_TOO_LARGE,
              "a request may have 16 MiB; give new or redrawn places as several orders");
      case HttpResponseException http ->
          new ApiException(HttpStatus.forStatus(http.getStatus()), message);
      default -> {
        LoggerFactory.getLogger(ApiException.class).error("a request failed", failure);
        yield new ApiException(
            HttpStatus.INTERNAL_SERVER_ERROR, "the request failed; see the node's log");
      }
    };
  }

  public static ApiException badRequest(String message) {
    return new ApiException(HttpStatus.BAD_REQUEST, message);
  }

  public static ApiException notFound(String message) {
    return new ApiException(HttpStatus.NOT_FOUND, message);
  }

  public static ApiException unavailable(String message) {
    return new ApiException(HttpStatus.SERVICE_UNAVAILABLE, message);
  }

  public int status() {
    return status.getCode();
  }

  public String toLine() {
    return ControlLine.ERROR.format(
        Json.MAPPER.createObjectNode().put("status", status()).put("message", getMessage()));
  }
}
