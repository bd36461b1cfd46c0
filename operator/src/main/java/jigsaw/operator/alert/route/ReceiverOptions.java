package jigsaw.operator.alert.route;

import java.net.InetSocketAddress;
import java.net.Proxy;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a receiver needs beside its address. No message quotes a value, since any may be a secret.
 *
 * @param secret signs each message, unless it is empty
 * @param proxy such as {@code http://proxy:3128}, or empty
 */
public record ReceiverOptions(Map<String, String> headers, String secret, String proxy) {
  static final ReceiverOptions NONE = new ReceiverOptions(Map.of(), "", "");

  private static final int LEAST_SECRET_LENGTH = 16;

  /** The sender sets these itself, or the JDK would drop them in silence. */
  private static final Pattern RESERVED =
      Pattern.compile(
          "(?i)(content|jigsaw|sec|access-control|proxy)-.*|idempotency-key|host|connection|keep-alive"
              + "|origin|trailer|transfer-encoding|upgrade|via");

  /**
   * Reads them from an order.
   *
   * @throws IllegalArgumentException with the cause
   */
  static ReceiverOptions of(JsonNode order) {
    if (order.has("headers") && !order.path("headers").isObject()) {
      throw new IllegalArgumentException("headers must be an object of names and values");
    }
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Map.Entry<String, JsonNode> header : order.path("headers").properties()) {
      String name = header.getKey();
      String value = header.getValue().asString("");
      if (!name.matches("[\\w.-]+") || !value.matches("[ -~]+")) {
        throw new IllegalArgumentException(
            "a header needs a plain name, and a value of printable ASCII");
      }
      if (RESERVED.matcher(name).matches() || headers.put(name, value) != null) {
        throw new IllegalArgumentException("the header " + name + " is reserved, or given twice");
      }
    }
    ReceiverOptions options =
        new ReceiverOptions(
            Map.copyOf(headers),
            order.path("secret").asString(""),
            order.path("proxy").asString(""));
    if (order.has("secret") && options.secret.length() < LEAST_SECRET_LENGTH) {
      throw new IllegalArgumentException(
          "a secret needs at least " + LEAST_SECRET_LENGTH + " characters");
    }
    var _ = options.through();
    return options;
  }

  Optional<Proxy> through() {
    if (proxy.isEmpty()) {
      return Optional.empty();
    }
    Matcher parts =
        Pattern.compile("http://([\\w.-]+|\\[[\\p{XDigit}:]+]):(\\d{1,5})/?").matcher(proxy);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "a proxy is written as http://HOST:PORT, with no password");
    }
    int port = Integer.parseInt(parts.group(2));
    return Optional.of(
        new Proxy(Proxy.Type.HTTP, InetSocketAddress.createUnresolved(parts.group(1), port)));
  }

  /** The time is signed too, so that a receiver can refuse an old message that is played again. */
  Map<String, String> signatureOf(byte[] body, long nowMs) {
    if (secret.isEmpty()) {
      return Map.of();
    }
    String seconds = Long.toString(nowMs / 1000);
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), mac.getAlgorithm()));
      mac.update((seconds + ".").getBytes(StandardCharsets.UTF_8));
      return Map.of(
          "Jigsaw-Timestamp",
          seconds,
          "Jigsaw-Signature",
          "sha256=" + HexFormat.of().formatHex(mac.doFinal(body)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HMAC", e);
    }
  }

  void describeIn(ObjectNode route) {
    headers.keySet().stream().sorted().forEach(route.putArray("headers")::add);
    route.put("signed", !secret.isEmpty()).put("proxy", proxy.isEmpty() ? null : proxy);
  }
}
