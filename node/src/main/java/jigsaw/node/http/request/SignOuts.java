package jigsaw.node.http.request;

import io.javalin.http.Context;
import io.javalin.http.Cookie;
import io.javalin.http.HttpStatus;
import io.javalin.http.SameSite;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.control.region.RegionAwayException;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;

/**
 * The console's sessions that have ended. A browser keeps what each node's page stores apart from
 * the others', so a page learns from its own node that it must drop the token. Whoever signs in at
 * two nodes has two sessions, which end together where they are known to be one person's.
 */
public final class SignOuts {
  static final String HEADER = "Console-Session";
  private static final String ROUTE = "sign-out";

  /** A random mark of one browser. It grants nothing, and nodes on one host share it. */
  private static final String BROWSER = "__Host-jigsaw-browser";

  private static final int MOST_KEPT = 10_000;
  private static final int MOST_BEING_TOLD = 100;

  /** A node that is away is told when it returns within this time. */
  private static final Duration PATIENCE = Duration.ofHours(1);

  private static final Duration RETRY = Duration.ofSeconds(2);

  private final int self;
  private final Gateway gateway;
  private final SignOnSessions signedOn;
  private final Supplier<ClusterClient> cluster;
  private final SequencedSet<UUID> ended = new LinkedHashSet<>();

  /** By session, what {@link #userOf} last gave. */
  private final SequencedMap<UUID, String> users = new LinkedHashMap<>();

  private final Semaphore telling = new Semaphore(MOST_BEING_TOLD);

  public SignOuts(
      int self, Supplier<ClusterClient> cluster, Gateway gateway, SignOnSessions signedOn) {
    this.gateway = gateway;
    this.signedOn = signedOn;
    gateway.needNoShard(ROUTE);
    gateway.define(
        ROUTE,
        (_, parameters) -> {
          UUID session = parse(parameters.text("session"));
          String user = parameters.text("user");
          if (end(session, user)) {
            Thread.startVirtualThread(() -> passOn(session, user, List.of()));
          }
          return Json.MAPPER.createObjectNode();
        });
    this.self = self;
    this.cluster = cluster;
  }

  public static void markBrowser(Context request) {
    if (request.cookie(BROWSER) == null) {
      String mark = UUID.randomUUID().toString();
      request.cookie(new Cookie(BROWSER, mark, "/", -1, true, true, null, SameSite.LAX));
    }
  }

  public void admit(Context request) {
    String session = request.header(HEADER);
    if (session != null && !goesOn(parse(session), userOf(request, parse(session)))) {
      throw refusal();
    }
  }

  static ApiException refusal() {
    return new ApiException(HttpStatus.GONE, "you have signed out");
  }

  /** The node that a page tells passes it on to all others. */
  public void signOut(Context request, Reply reply) throws IOException {
    Parameters parameters = new Parameters(request, "session", "user", "passed_on");
    UUID session = parse(parameters.text("session"));
    boolean passedOn = parameters.flag("passed_on").orElse(false);
    String user = passedOn ? parameters.text("user") : userOf(request, session);
    if (end(session, user) && !passedOn) {
      Thread.startVirtualThread(() -> passOn(session, user, gateway.known().regionMap().names()));
    }
    reply.document(Json.MAPPER.createObjectNode());
  }

  private void passOn(UUID session, String user, List<String> regions) {
    boolean mayRetry = telling.tryAcquire();
    Duration patience = mayRetry ? PATIENCE : Duration.ZERO;
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Placement.Node> nodes = cluster.get().nodes();
      IntStream.range(0, nodes.size())
          .filter(node -> node != self && !nodes.get(node).isRevoked())
          .forEach(
              node ->
                  threads.execute(
                      () ->
                          tell(
                              () -> cluster.get().passOnSignOut(node, session.toString(), user),
                              patience)));
      ReaderScope all = gateway.known().scopeOf(List.of());
      Parameters told = new Parameters(Map.of("session", session.toString(), "user", user));
      regions.forEach(
          region ->
              threads.execute(
                  () -> tell(() -> gateway.partOf(region, all, ROUTE, told), patience)));
    } finally {
      telling.release(mayRetry ? 1 : 0);
    }
  }

  private interface Telling {
    void run() throws IOException;
  }

  private static void tell(Telling once, Duration patience) {
    long startNanos = System.nanoTime();
    do {
      try {
        once.run();
        return;
      } catch (IOException | RefusedException | RegionAwayException away) {
        LockSupport.parkNanos(RETRY.toNanos());
      }
    } while (System.nanoTime() - startNanos < patience.toNanos());
  }

  /** False if it had ended, and then a later session of the same user goes on. */
  private synchronized boolean end(UUID session, String user) {
    if (!ended.add(session)) {
      return false;
    }
    List<String> marks = marksOf(user);
    signedOn.end(session, marks.getLast());
    users.forEach(
        (other, its) -> {
          if (!Collections.disjoint(marksOf(its), marks)) {
            ended.add(other);
            signedOn.end(other, marksOf(its).getLast());
          }
        });
    users.keySet().removeIf(ended::contains);
    while (ended.size() > MOST_KEPT) {
      ended.removeFirst();
    }
    return true;
  }

  private synchronized boolean goesOn(UUID session, String user) {
    if (ended.contains(session)) {
      return false;
    }
    users.putLast(session, user);
    if (users.size() > MOST_KEPT) {
      users.pollFirstEntry();
    }
    return true;
  }

  /**
   * All that two nodes can know to be the same of one person's tabs: the browser, and then the
   * account or that browser's token. People may share a token, an address and a make of browser.
   */
  private static String userOf(Context request, UUID session) {
    String browser = Objects.requireNonNullElse(request.cookie(BROWSER), session.toString());
    String holder =
        Tokens.isSignedOn(request)
            ? signedOnUser(Tokens.callerOf(request).name(), request)
            : OperatorTokens.sha256(request.header("Authorization") + browser);
    return OperatorTokens.sha256(browser) + "." + holder;
  }

  private static List<String> marksOf(String user) {
    return List.of(user.split("[.]", -1));
  }

  static String signedOnUser(String name, Context request) {
    return OperatorTokens.sha256(String.join("\n", name, request.ip(), request.userAgent()));
  }

  static UUID parse(String session) {
    try {
      return UUID.fromString(session);
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest("a console's session is a UUID");
    }
  }
}
