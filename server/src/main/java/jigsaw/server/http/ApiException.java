package jigsaw.server.http;

import io.javalin.http.HttpStatus;
import jigsaw.client.ControlLine;
import jigsaw.files.Json;

/** A request that fails, with the status and the message that its sender gets. */
final class ApiException extends RuntimeException {
  private final HttpStatus status;

  ApiException(HttpStatus status, String message) {
    super(message);
    this.status = status;
  }

  static ApiException badRequest(String message) {
    return new ApiException(HttpStatus.BAD_REQUEST, message);
  }

  static ApiException notFound(String message) {
    return new ApiException(HttpStatus.NOT_FOUND, message);
  }

  static ApiException unavailable(String message) {
    return new ApiException(HttpStatus.SERVICE_UNAVAILABLE, message);
  }

  int status() {
    return status.getCode();
  }

  String toLine() {
    return ControlLine.ERROR.format(
        Json.MAPPER.createObjectNode().put("status", status()).put("message", getMessage()));
  }
}
