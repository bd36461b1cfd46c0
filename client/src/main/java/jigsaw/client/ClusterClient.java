package jigsaw.client;

import java.io.BufferedReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import jigsaw.client.reading.OnFirstUse;
import jigsaw.client.reading.Polling;
import jigsaw.client.reading.ShortLists;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.Json;
import jigsaw.wire.Cursor;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * An operator's view of a cluster, through whichever nodes answer. Any thread may call it. Calls
 * block, and throw {@link UnreachableException} or {@link RefusedException}.
 */
public final class ClusterClient {
  /** In a document, the shards whose part it lacks. */
  public static final String UNAVAILABLE_SHARDS = "unavailable_shards";

  /** In {@code /v1/time}, the shards that the node does not hear deciding. */
  public static final String UNHEARD_SHARDS = "unheard_shards";

  /** On a regional cluster, the regions that gave no part of a document. */
  public static final String UNAVAILABLE_REGIONS = "unavailable_regions";

  /** Clients of every release know {@link #LOG_AWAITED} by these words. */
  static final String LOG_AWAITED_SIGN =
      "its region was taken over, and it has not yet sent again what the mirror may lack";

  /** The error that follows all the stored events of a log which may have had more. */
  public static final String LOG_AWAITED =
      "it has been unheard since a restore or the loss of two disks; or " + LOG_AWAITED_SIGN;

  public static final String SIGN_OUT = "/console/sign-out";

  private static final int AUDIT_PAGE = 5000;

  /** A client of all regions needs it for few questions, and it may be large. */
  private final Supplier<ClusterState> state;

  private final Supplier<Roster> roster = new OnFirstUse<>(() -> new Roster(mission()));
  private final NodeRequests requests;
  private final Failover failover;

  /** Null unless it is a client of all the regions of a regional cluster. */
  private final @Nullable RegionalReading regions;

  /** The times {@code [fromMs, toMs)}. */
  public record Period(long fromMs, long toMs) {
    public static final Period ALL = new Period(0, Mission.NO_END);
  }

  /** A client that knows only the mission and placement that the cluster was made with. */
  public ClusterClient(ClusterFolder folder) {
    this(folder, folder.region());
  }

  private ClusterClient(ClusterFolder folder, String region) {
    this(
        folder,
        region,
        folder.spansRegions() ? new RegionalReading(folder) : null,
        folder.latestNodes());
  }

  private ClusterClient(
      ClusterFolder folder,
      String region,
      @Nullable RegionalReading regions,
      List<Placement.Node> nodes) {
    this(
        () -> ClusterState.firstIn(folder),
        new NodeRequests(nodes, folder.trust().sslContext(), folder.forReading())
            .reading(region, regions == null ? List.of() : regions.askedFirst(region, nodes)),
        regions);
  }

  /** Given a region's slice, it reads about that region. */
  public ClusterClient(Mission mission, Placement placement, SSLContext trust, Credential token) {
    this(
        () -> new ClusterState(1, mission, placement, KeyRing.NONE, false, HistoryStamp.NONE),
        new NodeRequests(placement.nodes(), trust, token).reading(mission.homes().own(), List.of()),
        null);
  }

  private ClusterClient(
      Supplier<ClusterState> state, NodeRequests requests, @Nullable RegionalReading regions) {
    this.regions = regions;
    this.state = new OnFirstUse<>(state);
    this.requests = requests;
    this.failover = new Failover(requests);
  }

  /** A client that has asked the cluster for its present mission and placement. */
  public static ClusterClient connect(ClusterFolder folder) {
    return ofRegion(folder, ClusterClient::refreshed).keepingNewRegions(folder);
  }

  /** The present nodes. A region's mission, which is megabytes, is fetched only if they changed. */
  public static List<Placement.Node> nodesOf(ClusterFolder folder) {
    UnaryOperator<ClusterClient> update =
        old -> old.isPlacedAsIn(folder) ? old : old.refreshed().keepingNewRegions(folder);
    return (folder.region().isEmpty() ? connect(folder) : ofRegion(folder, update)).nodes();
  }

  private ClusterClient keepingNewRegions(ClusterFolder folder) {
    if (folder.region().isEmpty()) {
      return knowingAllRegions(folder, "");
    } else if (NewRegions.areIn(mission(), folder)) {
      NewRegions.tryToKeep(folder);
    }
    return this;
  }

  private boolean isPlacedAsIn(ClusterFolder folder) {
    return failover.ask(List.of(), node -> ClusterState.isPlacedAsIn(folder, requests, node));
  }

  /** A folder from before the cluster had regions still gives the whole mission. */
  private ClusterClient knowingAllRegions(ClusterFolder folder, String region) {
    if (!NewRegions.areIn(mission(), folder)) {
      return this;
    }
    NewRegions.tryToKeep(folder);
    return regions != null
        ? this
        : new ClusterClient(folder, region, new RegionalReading(folder), folder.latestNodes())
            .refreshed();
  }

  /**
   * If none of its nodes answers, the region may have been taken over since the folder was written.
   */
  private static ClusterClient ofRegion(ClusterFolder folder, UnaryOperator<ClusterClient> ask) {
    ClusterClient known = new ClusterClient(folder);
    try {
      return ask.apply(known);
    } catch (UnreachableException away) {
      return ask.apply(
          known.at(RegionSearch.find(folder, known.placement()).orElseThrow(() -> away).nodes()));
    }
  }

  /** The same client, which asks these nodes. */
  ClusterClient at(List<Placement.Node> nodes) {
    return new ClusterClient(state, requests.to(nodes), regions);
  }

  /** The same, for a reader of one region of the roster; or of all, if that is empty. */
  public static ClusterClient connect(ClusterFolder folder, String region) {
    return new ClusterClient(folder, region).refreshed().knowingAllRegions(folder, region);
  }

  /** The same, once it knows of a revision. Nodes may hear of that a moment late. */
  public static ClusterClient connect(ClusterFolder folder, long revision) {
    return ofRegion(folder, client -> client.knowing(revision));
  }

  /**
   * This client, or one that knows of the changes since. While the control group is down it knows
   * what the nodes do, which is enough to ask them for verdicts and evidence.
   */
  public ClusterClient refreshed() {
    return regions != null
        ? about("")
        : with(failover.ask(List.of(), node -> state.get().orLater(requests, node)));
  }

  /**
   * A client whose mission may hold no more than the regions that have a place or an agent of this
   * name. The empty name stands for any.
   */
  public ClusterClient about(String name) {
    RegionalReading all = regions;
    if (all == null) {
      return this;
    }
    JsonNode told = failover.ask(List.of(), node -> all.regionsFrom(requests, node, name));
    NodeRequests later = requests.to(RegionalReading.nodesIn(told, requests));
    Failover fetching = new Failover(later);
    fetching.favour(failover);
    ClusterClient client =
        new ClusterClient(() -> all.stateOf(told.path("regions"), later, fetching), later, all);
    client.failover.favour(failover);
    return client;
  }

  /** The same from a node that knows the revision. One that is cut off may answer first. */
  public ClusterClient knowing(long revision) {
    return with(
        failover.ask(
            List.of(),
            Duration.ofSeconds(10),
            node -> {
              ClusterState known = state.get().orLater(requests, node);
              if (known.revision() < revision) {
                throw new IOException("it has not heard of revision " + revision);
              }
              return known;
            }));
  }

  /** This client, if the control group has confirmed its mission and placement. */
  public ClusterClient requireConfirmed() {
    if (WithheldMission.isExcerpt(mission())) {
      throw new RefusedException("that needs a name which sees all that these nodes hold");
    }
    return requireOwnPartConfirmed();
  }

  /** The same for one who needs only their own part of that mission, and has one. */
  public ClusterClient requireOwnPartConfirmed() {
    if (WithheldMission.isExcerpt(mission()) && mission().agents().isEmpty()) {
      throw new RefusedException("these nodes hold no agent that this name may see");
    }
    if (!state.get().confirmed()) {
      throw new UnreachableException("the control group cannot confirm the latest mission");
    }
    return this;
  }

  private ClusterClient with(ClusterState first) {
    ClusterState latest = first.orBest(requests);
    return latest.revision() == state.get().revision()
            && latest.confirmed() == state.get().confirmed()
        ? this
        : new ClusterClient(() -> latest, requests.to(latest.placement().nodes()), null);
  }

  public Mission mission() {
    return state.get().mission();
  }

  /** The region of the roster that it reads about; empty for the whole mission. */
  public String region() {
    return requests.region();
  }

  /** The same nodes and mission, for a reader of all that its token may see. */
  public ClusterClient unnarrowed() {
    return new ClusterClient(state, requests.reading("", requests.preferred()), regions);
  }

  /**
   * Its {@link #region}, or else those that its token is confined to. None is the whole mission.
   */
  public List<String> regionsInScope() {
    return region().isEmpty()
        ? document("access").at("/you/regions").valueStream().map(JsonNode::asString).toList()
        : List.of(region());
  }

  HistoryStamp stamp() {
    return state.get().stamp();
  }

  /** Each agent's newest key. */
  public KeyRing keys() {
    return state.get().keys();
  }

  /** Asks for the rotated and revoked keys too, by which old markers are checked. */
  public KeyRing allKeys() {
    return failover.ask(List.of(), node -> state.get().allKeysAt(requests, node));
  }

  public Placement placement() {
    return state.get().placement();
  }

  /** The placement's nodes, with those revoked too that this client's token names. */
  public List<Placement.Node> nodes() {
    return requests.nodes();
  }

  /** The audit log, oldest first, as JSON lines. */
  public List<String> audit() {
    return wholeAudit("");
  }

  /** The same, but its reasons name no place or permit that this client's mission lacks. */
  public List<String> auditWithinScope() {
    return wholeAudit(regionsInScope().isEmpty() ? "" : "true");
  }

  private List<String> wholeAudit(String withhold) {
    if (regions != null) {
      return audit(0, Integer.MAX_VALUE, withhold);
    }
    List<String> entries = new ArrayList<>();
    for (long after = 0;
        ;
        after = Json.MAPPER.readTree(entries.getLast()).path("revision").asLong()) {
      List<String> page = audit(after, AUDIT_PAGE, withhold);
      entries.addAll(page);
      if (page.size() < AUDIT_PAGE) {
        return entries;
      }
    }
  }

  /**
   * So many entries of each region's log. Only a client of one region may name a revision other
   * than 0.
   */
  public List<String> audit(long afterRevision, int limit) {
    return audit(afterRevision, limit, "");
  }

  private List<String> audit(long afterRevision, int limit, String withhold) {
    String target =
        requests.scoped(
            "audit",
            "after",
            Long.toString(afterRevision),
            "limit",
            Integer.toString(limit),
            "withhold",
            withhold);
    return failover.ask(
        List.of(),
        node -> {
          List<String> entries = new ArrayList<>();
          requests.stream(node, target, entries::add);
          return entries;
        });
  }

  /** The cursor before the feed's first record. */
  public Cursor start() {
    return cursorIn(document("cursor", "at", "start"));
  }

  /** The cursor after every record that has been shown to anyone. */
  public Cursor now() {
    ObjectNode head = document("cursor", "at", "now");
    requireWhole(head, "its latest records are not known");
    return cursorIn(head);
  }

  /** The same, but for a shard that is away the last position that a node knows. */
  public Cursor lastKnown() {
    return cursorIn(document("cursor", "at", "now"));
  }

  /**
   * Follows the feed until the subscription is closed, through any failure. It returns at once. The
   * listener gets each record once, one at a time, and holds the feed back while it runs.
   */
  public FeedSubscription watch(Cursor after, Consumer<FeedRecord> listener) {
    FeedSubscription feed = new FeedSubscription(requests, state, after, listener);
    feed.start();
    return feed;
  }

  /**
   * Gives the consumer the present verdicts, as JSON lines.
   *
   * @return false if some have the answer {@link VerdictQuery#UNAVAILABLE}
   */
  public boolean verdicts(VerdictQuery query, Consumer<String> lines) {
    return new VerdictDownload(requests, query, 0).run(failover, lines);
  }

  /** The same, from shards that have all taken up the version of the mission that this has. */
  public boolean verdictsByThisVersion(VerdictQuery query, Consumer<String> lines) {
    return new VerdictDownload(requests, query, state.get().revision()).run(failover, lines);
  }

  /**
   * Gives the consumer an agent's durable events in order, each once, as trace lines or an {@code
   * ExpiredLine}.
   *
   * @return false if they ended with {@link #LOG_AWAITED}
   */
  public boolean evidence(int agent, Consumer<String> lines) {
    return evidence(agent, 1, Long.MAX_VALUE, lines);
  }

  /** The same for the numbers from one to another, both included. */
  public boolean evidence(int agent, long fromSeq, long toSeq, Consumer<String> lines) {
    return evidence(agent, fromSeq, toSeq, Period.ALL, lines);
  }

  /** The same, of the events that are stamped in a period. */
  public boolean evidence(
      int agent, long fromSeq, long toSeq, Period period, Consumer<String> lines) {
    return download().events(agent, fromSeq, toSeq, period, lines);
  }

  /**
   * The same for every agent in turn. Each log's end costs a round between its replicas, so a few
   * are fetched at once.
   *
   * @return the agents whose logs ended with {@link #LOG_AWAITED}
   */
  public SortedSet<String> evidence(Consumer<String> lines) {
    return evidence(Period.ALL, lines);
  }

  public SortedSet<String> evidence(Period period, Consumer<String> lines) {
    return download().eventsOfAll(regionsInScope(), period, lines);
  }

  /** The document that {@code jigsaw status --json} prints. */
  public ObjectNode status() {
    return status(region());
  }

  /** The same, narrowed to a region unless that is empty. */
  public ObjectNode status(String region) {
    return status(region, ShortLists.USUAL);
  }

  /** The same with at most so many rows in each of the {@link ShortLists}. */
  public ObjectNode status(String region, int limit) {
    if (regions != null
        || !mission().homes().equals(Homes.NONE)
        || WithheldMission.is(mission())
        || !region.isEmpty()) {
      return document("cluster", "region", region, "limit", Integer.toString(limit));
    }
    return new ClusterStatus(requests, roster.get(), region).gather(failover, limit);
  }

  /** The cluster's time. */
  public long nowMs() {
    return document("time").path("now_ms").asLong();
  }

  public static boolean isWhole(JsonNode document) {
    return document.path(UNAVAILABLE_SHARDS).isEmpty();
  }

  /** No other node of the same region would do better then. */
  static boolean lacksRegion(JsonNode document) {
    return !document.path(UNAVAILABLE_REGIONS).isEmpty();
  }

  /** Throws {@link UnreachableException}, with the consequence, if the document lacks a shard. */
  public static void requireWhole(JsonNode document, String consequence) {
    if (!isWhole(document)) {
      String shards =
          document
              .path(UNAVAILABLE_SHARDS)
              .valueStream()
              .map(shard -> "shard " + shard.asString())
              .collect(Collectors.joining(", "));
      throw new UnreachableException("UNAVAILABLE: " + shards + ", so " + consequence);
    }
  }

  /** Tells one node that a session of the console has ended. */
  public void passOnSignOut(int node, String session, String user) throws IOException {
    requests.post(
        node,
        SIGN_OUT + "?passed_on=true&session=" + session + "&user=" + user,
        Json.MAPPER.createObjectNode());
  }

  /**
   * One JSON document under /v1, which may have {@link #UNAVAILABLE_SHARDS}. The parameters are
   * names and values in turn.
   */
  public ObjectNode document(String path, String... parameters) {
    return failover.askForWhole(
        node -> documentOf(node, path, parameters),
        answer -> isWhole(answer) || lacksRegion(answer));
  }

  /** The same from one node, with no second try. */
  public ObjectNode documentOf(int node, String path, String... parameters) throws IOException {
    return requests.get(node, requests.scoped(path, parameters));
  }

  /** Gives the records of one node's streamed answer, and returns the content of its end line. */
  public JsonNode streamOf(int node, Consumer<String> records, String path, String... parameters)
      throws IOException {
    return requests.stream(node, requests.scoped(path, parameters), records);
  }

  /** The nodes that may be asked, the nearest first. */
  public List<Integer> nodesInOrder() {
    return requests.inOrder().stream().filter(node -> !nodes().get(node).isRevoked()).toList();
  }

  /** The body of one node's answer, unparsed. The caller closes it. */
  public BufferedReader open(int node, String path, String... parameters) throws IOException {
    return requests.open(node, requests.scoped(path, parameters));
  }

  /** An agent's log, exactly as signed, through its first marker from the window on or its last. */
  public List<String> signedLog(int agent, long window) {
    return signedLog(agent, window, agent, false);
  }

  /**
   * The same, for a mission in which the agent has that number.
   *
   * @param unsealed whether all later events and markers follow, whatever gaps they have
   */
  public List<String> signedLog(int agent, long window, int number, boolean unsealed) {
    return signedLog(mission(), agent, -1, window, number, unsealed);
  }

  /** The same for an agent of some region's mission, with its number there. */
  public List<String> signedLog(Mission terms, int agent, long window) {
    return signedLogAfter(terms, agent, -1, window);
  }

  /** The same, after its first marker from {@code afterWindow} on, which comes first as a base. */
  public List<String> signedLogAfter(Mission terms, int agent, long afterWindow, long window) {
    return signedLog(terms, agent, afterWindow, window, agent, false);
  }

  /** All that is stored of such an agent, sealed or not. */
  public List<String> wholeLog(Mission terms, int agent) {
    return signedLog(terms, agent, -1, Long.MAX_VALUE, agent, true);
  }

  /** All of these at once. A negative {@code afterWindow} asks for the log from its start. */
  public List<String> signedLog(
      Mission terms, int agent, long afterWindow, long window, int number, boolean unsealed) {
    return download().signedLog(terms, agent, afterWindow, window, number, unsealed);
  }

  /** The nodes that hold its evidence. */
  public List<Integer> replicasOf(int agent) {
    return WithheldMission.isExcerpt(mission())
        ? List.of()
        : placement().squadReplicas().get(roster.get().squadOf(agent));
  }

  /** What a node says of itself, if it serves. */
  public Optional<ObjectNode> health(int node) {
    try {
      return Optional.of(requests.get(node, NodeRequests.target("health")));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Waits for every node to serve, and returns what is still awaited when patience runs out. */
  public List<String> awaitServing(Duration patience) {
    return awaitServing(
        patience, () -> IntStream.range(0, placement().nodes().size()).boxed().toList());
  }

  public List<String> awaitServing(Duration patience, Supplier<List<Integer>> wanted) {
    List<String> awaited = new ArrayList<>();
    boolean[] shown = {state.get().stamp().equals(HistoryStamp.NONE)};
    Polling.until(
        patience,
        () -> {
          List<Integer> nodes = wanted.get();
          awaited.clear();
          for (int node :
              IntStream.range(0, placement().nodes().size()).filter(nodes::contains).toArray()) {
            try {
              // Before they decide anything, nodes that have lost orders should hear of it.
              shown[0] = shown[0] || state.get().showStampTo(requests, node);
              requests.get(node, NodeRequests.target("health"));
            } catch (IOException e) {
              awaited.add(requests.describe(node, e));
            }
          }
          return awaited.isEmpty();
        });
    return awaited;
  }

  private EvidenceDownload download() {
    return new EvidenceDownload(this, requests, failover, regions != null);
  }

  private static Cursor cursorIn(JsonNode document) {
    return Cursor.parse(document.path("cursor").asString());
  }
}
