package jigsaw.server.http;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpStatus;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Objects;
import jigsaw.client.OperatorTokens;

/** Admits requests by their bearer token. The read-only token may only read. */
final class Tokens {
  private static final String SCHEME = "Bearer ";

  private final byte[] admin;
  private final byte[] readOnly;

  Tokens(OperatorTokens tokens) {
    this.admin = tokens.adminSha256().getBytes(StandardCharsets.UTF_8);
    this.readOnly = tokens.read().getBytes(StandardCharsets.UTF_8);
  }

  void admit(Context request) {
    String header = Objects.requireNonNullElse(request.header("Authorization"), "");
    String token =
        header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
            ? header.substring(SCHEME.length()).strip()
            : "";
    byte[] given = token.getBytes(StandardCharsets.UTF_8);
    // The time that isEqual takes depends only on the length of its first argument.
    boolean isAdmin =
        MessageDigest.isEqual(OperatorTokens.sha256(token).getBytes(StandardCharsets.UTF_8), admin);
    boolean isReader = MessageDigest.isEqual(given, readOnly);
    if (token.isEmpty() || !(isAdmin || isReader)) {
      request.header("WWW-Authenticate", "Bearer");
      throw new ApiException(
          HttpStatus.UNAUTHORIZED, "send one of this cluster's tokens as 'Authorization: Bearer'");
    }
    if (!isAdmin && !request.method().equals(HandlerType.GET)) {
      throw new ApiException(HttpStatus.FORBIDDEN, "this token is read-only");
    }
  }
}
