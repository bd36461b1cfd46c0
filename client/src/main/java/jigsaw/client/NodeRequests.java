package jigsaw.client;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.client.reading.AnyAddressSockets;
import jigsaw.client.reading.ControlLine;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Blocking requests to one node at a time. It uses the JDK's older client because only that one can
 * time out in the middle of a body, which is how a paused node shows itself.
 */
public final class NodeRequests {
  private static final int CONNECT_TIMEOUT_MS = 2_000;

  /** Every stream sends a heartbeat about once a second. */
  private static final int SILENCE_TIMEOUT_MS = 4_000;

  /** The routes that answer for the whole mission, or for the region that is named. */
  private static final Set<String> SCOPED =
      Set.of(
          "agent",
          "agents",
          "alerts",
          "attention",
          "audit",
          "clears",
          "cluster",
          "cursor",
          "evidence",
          "explain",
          "feed",
          "incidents",
          "map",
          "overview",
          "plans",
          "reconstruction",
          "regions",
          "report",
          "situation",
          "status",
          "verdicts",
          "warnings");

  private final List<Placement.Node> nodes;
  private final SSLSocketFactory sockets;
  private final Credential token;
  private final String region;
  private final List<Integer> preferred;

  public NodeRequests(List<Placement.Node> nodes, SSLContext trust, Credential token) {
    this(
        nodes,
        new AnyAddressSockets(trust.getSocketFactory(), InetAddress::getAllByName),
        token,
        "",
        List.of());
  }

  NodeRequests(List<Placement.Node> nodes, SSLContext trust, String secret) {
    this(nodes, trust, Credential.of(secret));
  }

  private NodeRequests(
      List<Placement.Node> nodes,
      SSLSocketFactory sockets,
      Credential token,
      String region,
      List<Integer> preferred) {
    this.region = region;
    this.preferred = preferred;
    this.nodes = token.withRevocations(nodes);
    this.sockets = sockets;
    this.token = token;
  }

  /** The same credentials, for the nodes of a later placement. */
  NodeRequests to(List<Placement.Node> later) {
    return new NodeRequests(later, sockets, token, region, preferred);
  }

  public NodeRequests with(Credential otherToken) {
    return new NodeRequests(nodes, sockets, otherToken, region, preferred);
  }

  /** The same, about one region unless that is empty, and asking these nodes first. */
  NodeRequests reading(String about, List<Integer> first) {
    return new NodeRequests(nodes, sockets, token, about, first);
  }

  Credential credential() {
    return token;
  }

  String region() {
    return region;
  }

  /** Those that are asked for as long as any of them answers. */
  List<Integer> preferred() {
    return preferred.isEmpty() ? IntStream.range(0, nodes.size()).boxed().toList() : preferred;
  }

  /** Every node, the preferred first. */
  List<Integer> inOrder() {
    return Stream.concat(preferred.stream(), IntStream.range(0, nodes.size()).boxed())
        .distinct()
        .toList();
  }

  /** As {@link #target}, about this reader's region unless the parameters name one. */
  String scoped(String path, String... parameters) {
    boolean named =
        IntStream.range(0, parameters.length / 2)
            .anyMatch(i -> parameters[2 * i].equals("region") && !parameters[2 * i + 1].isEmpty());
    return named || !SCOPED.contains(path)
        ? target(path, parameters)
        : target(
            path,
            Stream.concat(Stream.of(parameters), Stream.of("region", region))
                .toArray(String[]::new));
  }

  /** A path under /v1 and its query, from names and values in turn. Empty values are left out. */
  public static String target(String path, String... parameters) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (int i = 0; i < parameters.length; i += 2) {
      if (!parameters[i + 1].isEmpty()) {
        query.add(
            parameters[i] + "=" + URLEncoder.encode(parameters[i + 1], StandardCharsets.UTF_8));
      }
    }
    return "/v1/" + path + query;
  }

  List<Placement.Node> nodes() {
    return nodes;
  }

  /** One JSON document, which the node may take some seconds to make. */
  public ObjectNode get(int node, String target) throws IOException {
    return documentIn(open(node, target));
  }

  public ObjectNode post(int node, String target, ObjectNode body) throws IOException {
    return documentIn(linesOf(postForBytes(node, target, body)));
  }

  public InputStream postForBytes(int node, String target, ObjectNode body) throws IOException {
    HttpsURLConnection http = connection(node, target);
    http.setDoOutput(true);
    http.setRequestProperty("Content-Type", "application/json");
    http.setRequestProperty("Prefer", ControlLine.HEARTBEATS_PREFERRED);
    try (OutputStream out = http.getOutputStream()) {
      out.write(Json.MAPPER.writeValueAsBytes(body));
    }
    return answerOf(http);
  }

  private static BufferedReader linesOf(InputStream body) {
    return new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8));
  }

  private static ObjectNode documentIn(BufferedReader answer) throws IOException {
    try (BufferedReader body = answer) {
      String text = body.readAllAsString().strip();
      if (ControlLine.ERROR.matches(text)) {
        if (ControlLine.ERROR.content(text).path("status").asInt()
            == HttpsURLConnection.HTTP_CONFLICT) {
          throw new RefusedException(messageOf(text));
        }
        throw new IOException(messageOf(text));
      }
      if (Json.MAPPER.readTree(text) instanceof ObjectNode object) {
        return object;
      }
    } catch (JacksonException e) {
      throw new IOException("its answer was cut short", e);
    }
    throw new IOException("its answer is not one JSON object");
  }

  /**
   * Gives the consumer each record of a streamed answer.
   *
   * @return the content of the end line
   * @throws IOException if the answer is not whole
   */
  JsonNode stream(int node, String target, Consumer<String> records) throws IOException {
    try (BufferedReader lines = open(node, target)) {
      for (String line = nextLine(lines); ; line = nextLine(lines)) {
        if (ControlLine.END.matches(line)) {
          // Reading on to the body's end lets the connection be used again.
          lines.readLine();
          return ControlLine.END.content(line);
        }
        if (!ControlLine.HEARTBEAT.matches(line)) {
          records.accept(line);
        }
      }
    }
  }

  /** The next line of a stream that has not yet ended. */
  static String nextLine(BufferedReader lines) throws IOException {
    String line = lines.readLine();
    if (line == null) {
      throw new IOException("its answer was cut short");
    }
    if (ControlLine.ERROR.matches(line)) {
      throw new IOException(messageOf(line));
    }
    return line;
  }

  /**
   * The body of a successful answer.
   *
   * @throws IOException if another node, or a later try, may do better
   * @throws RefusedException if none will
   */
  BufferedReader open(int node, String target) throws IOException {
    return linesOf(answerOf(connection(node, target)));
  }

  private HttpsURLConnection connection(int node, String target) throws IOException {
    HttpsURLConnection http =
        (HttpsURLConnection) address(node, target).toURL().openConnection(Proxy.NO_PROXY);
    http.setSSLSocketFactory(sockets);
    http.setInstanceFollowRedirects(false);
    http.setConnectTimeout(CONNECT_TIMEOUT_MS);
    http.setReadTimeout(SILENCE_TIMEOUT_MS);
    token.sign(http);
    return http;
  }

  private static InputStream answerOf(HttpsURLConnection http) throws IOException {
    int status = http.getResponseCode();
    if (status == HttpsURLConnection.HTTP_OK) {
      return http.getInputStream();
    }
    if (status == HttpsURLConnection.HTTP_REQ_TOO_LONG) {
      throw new RefusedException(
          "that names too many places or agents at once. Ask for a whole rule, or in several parts");
    }
    try (InputStream error = http.getErrorStream()) {
      String body = error == null ? "" : new String(error.readAllBytes(), StandardCharsets.UTF_8);
      String message = ControlLine.ERROR.matches(body) ? messageOf(body) : "status " + status;
      if (status < HttpsURLConnection.HTTP_INTERNAL_ERROR
          && http.getHeaderField(OperatorTokens.REFUSED_HERE_ONLY) == null) {
        throw new RefusedException(message, status);
      }
      throw new IOException(message);
    }
  }

  /** Why a node gave no answer, for a person. */
  public String describe(int node, IOException failure) {
    return nodes.get(node).name() + ": " + reason(failure);
  }

  public static String reason(IOException failure) {
    return Objects.requireNonNullElse(failure.getMessage(), failure.getClass().getSimpleName());
  }

  private URI address(int node, String target) throws IOException {
    Placement.Node at = nodes.get(node);
    if (at.isRevoked()) {
      throw new IOException("it is revoked");
    }
    try {
      return new URI("https", null, at.host(), at.httpPort(), null, null, null).resolve(target);
    } catch (URISyntaxException e) {
      throw new IOException("its address is not valid: " + e.getMessage(), e);
    }
  }

  private static String messageOf(String errorLine) {
    return ControlLine.ERROR.content(errorLine).path("message").asString("an unexplained error");
  }
}
