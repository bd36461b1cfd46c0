package jigsaw.operator.alert.route;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.MalformedURLException;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLDecoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;

/**
 * The address that a route posts to. It uses {@link HttpURLConnection}, since the JDK's newer
 * client refuses the underscores in containers' names.
 */
public final class Receiver {
  private static final int TIMEOUT_MS = 5000;
  private static final int MOST_ANSWER_BYTES = 32 << 20;

  private final URL url;
  private final ReceiverOptions options;

  /**
   * Checks the address. No message quotes all of it, since it may hold a password.
   *
   * @throws IllegalArgumentException with the cause
   */
  Receiver(String address, ReceiverOptions options) {
    this.options = options;
    if (!address.matches("(?is)https?://.*")) {
      throw new IllegalArgumentException("a route's URL must start with http:// or https://");
    }
    try {
      url = new URI(address).toURL();
    } catch (URISyntaxException | MalformedURLException e) {
      throw unreadable();
    }
    if (host().isEmpty() || url.getPort() > 65_535) {
      throw unreadable();
    }
    if (!host().matches("[\\w.-]+|\\[.*]")) {
      throw new IllegalArgumentException(
          "the host '" + host() + "' must be written in ASCII letters, digits, '.', '-' and '_'");
    }
    if (url.getProtocol().equals("https") && host().contains("_")) {
      throw new IllegalArgumentException(
          "the host '" + host() + "' has an underscore, so no certificate can be checked for it");
    }
  }

  public Receiver(String address) {
    this(address, ReceiverOptions.NONE);
  }

  private static IllegalArgumentException unreadable() {
    return new IllegalArgumentException(
        "the URL has no host and port that can be read; percent-encode spaces, and any @ / ? # or %"
            + " in a password");
  }

  public String host() {
    return Objects.requireNonNullElse(url.getHost(), "");
  }

  /** Whether both are one receiver, whatever their credentials. */
  boolean isAt(Receiver other) {
    return host().equals(other.host())
        && url.getPort() == other.url.getPort()
        && under("").url.getPath().equals(other.under("").url.getPath());
  }

  /** The same host with a path after its own. */
  public Receiver under(String path) {
    String query = url.getQuery() == null ? "" : "?" + url.getQuery();
    String base = url.getProtocol() + "://" + url.getAuthority() + url.getPath();
    return new Receiver(base.replaceAll("/+$", "") + path + query, options);
  }

  /** Returns the answer's status. The time limit covers the look-up and a trickling answer too. */
  public int post(JsonNode body, Map<String, String> headers, long nowMs)
      throws IOException, InterruptedException {
    return inTime(() -> exchange(Json.MAPPER.writeValueAsBytes(body), headers, nowMs));
  }

  /** The document at the address, within the same time limit. */
  public JsonNode get() throws IOException, InterruptedException {
    return inTime(
        () -> {
          try (InputStream in = open().getInputStream()) {
            return Json.MAPPER.readTree(in.readNBytes(MOST_ANSWER_BYTES));
          }
        });
  }

  private static <T> T inTime(Callable<T> call) throws IOException, InterruptedException {
    FutureTask<T> exchange = new FutureTask<>(call);
    Thread.startVirtualThread(exchange);
    try {
      return exchange.get(TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(inWords(Objects.requireNonNullElse(e.getCause(), e)), e);
    } finally {
      exchange.cancel(true);
    }
  }

  /** Leaves out the failure's own message, which could quote the URL and so a secret. */
  private static String inWords(Throwable failure) {
    return switch (failure) {
      case ConnectException _ -> "it accepts no connection";
      case UnknownHostException _ -> "its host name is not known";
      case TimeoutException _ -> "it gave no answer in " + TIMEOUT_MS / 1000 + " s";
      default -> failure.getClass().getSimpleName();
    };
  }

  private HttpURLConnection open() throws IOException {
    Optional<Proxy> proxy = options.through();
    HttpURLConnection call =
        (HttpURLConnection)
            (proxy.isPresent() ? url.openConnection(proxy.get()) : url.openConnection());
    call.setInstanceFollowRedirects(false);
    if (url.getUserInfo() != null) {
      call.setRequestProperty("Authorization", "Basic " + credentials(url.getUserInfo()));
    }
    options.headers().forEach(call::setRequestProperty);
    return call;
  }

  private int exchange(byte[] body, Map<String, String> headers, long nowMs) throws IOException {
    HttpURLConnection call = open();
    call.setDoOutput(true);
    call.setRequestProperty("Content-Type", "application/json");
    headers.forEach(call::setRequestProperty);
    options.signatureOf(body, nowMs).forEach(call::setRequestProperty);
    try (OutputStream out = call.getOutputStream()) {
      out.write(body);
    }
    int status = call.getResponseCode();
    if (status / 100 == 2) {
      call.getInputStream().close();
    } else {
      call.disconnect();
    }
    return status;
  }

  private static String credentials(String userInfo) {
    // Only in a form does a plus stand for a space.
    String plain = URLDecoder.decode(userInfo.replace("+", "%2B"), StandardCharsets.UTF_8);
    String pair = userInfo.contains(":") ? plain : plain + ":";
    return Base64.getEncoder().encodeToString(pair.getBytes(StandardCharsets.UTF_8));
  }
}
