package jigsaw.swarm.bench;

import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.RefusedException;
import jigsaw.client.admin.AdminClient;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.swarm.bench.machine.Clock;

/**
 * People who watch a run: a console that is open on each node, and a webhook that takes every
 * alert. The requests and their shortest pauses are those of the console's first page.
 */
public final class Watchers implements AutoCloseable {
  private static final long RELOAD_MS = 60_000;

  /** The console takes a verdict as due this long after its window's end. */
  private static final long DUE_MS = 2500;

  private static final String ALERTS = "alerts";
  private static final List<String> EXPECTED =
      List.of(ALERTS, "attention", "feed", "incidents", "map", "situation", "time", "verdicts");

  private final ClusterClient client;
  private final HttpServer webhook;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Integer> answers = new ConcurrentSkipListMap<>();

  private interface Request {
    void make() throws IOException;
  }

  /** The pages open one after another, from {@code fromMs} on, and each reloads once a minute. */
  public Watchers(ClusterFolder folder, long fromMs) throws IOException {
    client = new ClusterClient(folder);
    webhook = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    webhook.createContext(
        "/",
        alert -> {
          try (alert) {
            alert.getRequestBody().readAllBytes();
            alert.sendResponseHeaders(204, -1);
            answers.merge(ALERTS, 1, Integer::sum);
          }
        });
    webhook.start();
    String url = "http://localhost:" + webhook.getAddress().getPort();
    new AdminClient(folder)
        .commit(
            "alerts-add",
            Json.MAPPER.createObjectNode().put("name", "bench").put("url", url),
            "bench",
            "--console");
    int nodes = client.placement().nodes().size();
    for (int node = 0; node < nodes; node++) {
      open(node, fromMs + node * client.mission().windowMs() / nodes);
    }
  }

  /** A line for each kind of request that was never answered, since it then cost nothing. */
  List<String> problems() {
    return EXPECTED.stream()
        .filter(kind -> !answers.containsKey(kind))
        .map(kind -> "--console never got any " + kind)
        .toList();
  }

  String describe() {
    return "the consoles and the webhook got " + answers;
  }

  @Override
  public void close() {
    threads.shutdownNow();
    webhook.stop(0);
  }

  private void open(int node, long atMs) {
    repeat(atMs, RELOAD_MS, () -> load(node));
    repeat(atMs, 1000, () -> read(node, "feed", "format", "brief", "pause", "200ms"));
    repeat(atMs, 3000, () -> read(node, "time"));
    repeat(atMs, 2000 + client.mission().agents().size(), () -> read(node, "situation"));
    repeat(atMs, 4000, () -> read(node, "attention"));
    repeat(atMs, 1000, () -> read(node, "incidents", "open", "true", "limit", "20000"));
  }

  private void load(int node) throws IOException {
    Mission mission = client.mission();
    long dueMs = mission.startOf(mission.windowOf(System.currentTimeMillis() - DUE_MS));
    String from = Long.toString(dueMs - 1);
    read(node, "map");
    read(node, "verdicts", "from", from, "missing", "false", "format", "brief");
    read(node, "verdicts", "from", from, "to", Long.toString(dueMs), "format", "brief");
  }

  private void read(int node, String path, String... parameters) throws IOException {
    try (BufferedReader body = client.open(node, path, parameters)) {
      answers.merge(path, 1, Integer::sum);
      body.transferTo(Writer.nullWriter());
    }
  }

  private void repeat(long fromMs, long pauseMs, Request request) {
    threads.execute(
        () -> {
          try {
            Clock.sleepUntil(fromMs);
            while (true) {
              try {
                request.make();
              } catch (IOException | RefusedException e) {
                answers.merge("failures", 1, Integer::sum);
              }
              Thread.sleep(pauseMs);
            }
          } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
          }
        });
  }
}
