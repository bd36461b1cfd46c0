package jigsaw.client;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.client.reading.ControlLine;
import jigsaw.client.reading.PackedRecords;
import jigsaw.client.reading.ShownProofs;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.wire.Cursor;
import jigsaw.wire.RegionCursors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Follows the feed on up to three nodes at once and passes each record on once, from whichever has
 * it first. So the death of a node, or its silence, costs no time at all.
 */
public final class FeedSubscription implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FeedSubscription.class);
  private static final int MAX_READERS = 3;
  private static final long LEAST_STAY_NANOS = 500_000_000;

  private static final int PAUSES_BETWEEN_LOOKS = 25;

  private volatile NodeRequests requests;

  /** A reader of regions never asks for it. */
  private Supplier<ClusterState> known;

  /** By region. A cluster with no regions has one, whose name is empty. */
  private final Map<String, VerdictJson> names = new ConcurrentHashMap<>();

  private final ShownProofs proofs;
  private final Consumer<FeedRecord> listener;
  private final int readers;
  private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
  private final BitSet troubled = new BitSet();
  private final BitSet admittedBy = new BitSet();
  private final BitSet refused = new BitSet();
  private volatile Cursor delivered;

  FeedSubscription(
      NodeRequests requests,
      Supplier<ClusterState> known,
      Cursor after,
      Consumer<FeedRecord> listener) {
    this.requests = requests;
    this.known = known;
    if (!after.isRegional()) {
      names.put("", new VerdictJson(known.get().mission()));
    }
    this.proofs = new ShownProofs(after);
    this.listener = listener;
    this.delivered = after;
    this.readers = Math.min(MAX_READERS, requests.nodes().size());
  }

  void start() {
    Thread.ofVirtual().name("feed-placement").start(this::followPlacement);
    for (int i = 0; i < readers; i++) {
      int reader = i;
      Thread.ofPlatform().daemon().name("feed-" + reader).start(() -> follow(reader));
    }
  }

  /** Resumes after every record that the listener has been given. */
  public Cursor cursor() {
    return delivered;
  }

  /** Completes when it is closed, or fails if the cluster refuses it or the listener throws. */
  public CompletableFuture<@Nullable Void> ended() {
    return ended;
  }

  /** The listener is not called again after this returns. */
  @Override
  public synchronized void close() {
    ended.complete(null);
  }

  /** Reader r takes the nodes r, r + readers, ... in turn, so no two share a node. */
  private void follow(int reader) {
    int turn = reader;
    do {
      int node = requests.inOrder().get(turn);
      BooleanSupplier isRenewed = requests.credential().watchForRenewal();
      try {
        read(reader, node);
      } catch (IOException e) {
        noteHealth(reader, requests.describe(node, e));
      } catch (RefusedException e) {
        if (!e.isOfToken() || !isRenewed.getAsBoolean()) {
          noteRefusal(reader, node, e);
        }
      } catch (RuntimeException e) {
        ended.completeExceptionally(e);
      }
      turn = turn + readers < requests.nodes().size() ? turn + readers : reader;
    } while (!ended.isDone() && Failover.pause());
  }

  /** The nodes that this began with may all be replaced while it runs. */
  private void followPlacement() {
    for (int pauses = 1; !ended.isDone() && Failover.pause(); pauses++) {
      if (pauses % PAUSES_BETWEEN_LOOKS == 0) {
        try {
          int node = pauses / PAUSES_BETWEEN_LOOKS % requests.nodes().size();
          if (delivered.isRegional()) {
            learnNodes(node);
          } else {
            adopt(knownState().orLater(requests, node));
          }
        } catch (IOException | RefusedException e) {
          LOG.debug("a node did not tell its placement", e);
        }
      }
    }
  }

  private void read(int reader, int node) throws IOException {
    String target = requests.scoped("feed", "cursor", delivered.text(), "format", "packed");
    try (BufferedReader lines = requests.open(node, target)) {
      noteAdmitted(reader, node);
      long openedNanos = System.nanoTime();
      String side = "";
      while (!ended.isDone()) {
        String line = NodeRequests.nextLine(lines);
        if (ControlLine.HEARTBEAT.matches(line)) {
          JsonNode heartbeat = ControlLine.HEARTBEAT.content(line);
          followHistory(node, heartbeat);
          ProvedSpans.in(heartbeat).ifPresent(this::narrowSpansTo);
          side = heartbeat.path("region").asString("");
          JsonNode unheard = heartbeat.path("unavailable_shards");
          if (unheard.isEmpty()) {
            noteHealth(reader, null);
            continue;
          }
          String reason = "it cannot reach shards " + unheard;
          noteHealth(reader, requests.nodes().get(node).name() + ": " + reason);
          // Another node may hear more. Each is first given time to send the other shards' records.
          if (requests.nodes().size() > readers
              && !isOnlyCutOff(heartbeat)
              && System.nanoTime() - openedNanos > LEAST_STAY_NANOS) {
            throw new IOException(reason);
          }
        } else {
          PackedRecords packed = PackedRecords.parse(line);
          // Records that come with their names hold no other side's proofs.
          boolean aside = packed.names().isEmpty() && !packed.region().equals(side);
          if (passedOf(packed) < packed.count() || (!aside && hasPassedProofs())) {
            List<Verdict> verdicts = packed.verdicts();
            offer(packed, verdicts, verdicts.isEmpty() ? null : namesFor(node, packed), aside);
          }
        }
      }
    }
  }

  /** Whether it lacks only other regions. The other side of that cut would lack this one. */
  private boolean isOnlyCutOff(JsonNode heartbeat) {
    return ClusterClient.lacksRegion(heartbeat)
        && heartbeat
            .path(ClusterClient.UNAVAILABLE_REGIONS)
            .valueStream()
            .noneMatch(heartbeat.path("region")::equals);
  }

  /** Another history may use a version's number for another mission. */
  private void followHistory(int node, JsonNode heartbeat) throws IOException {
    Cursor told = Cursor.parse(heartbeat.path("cursor").asString());
    for (String region : told.isRegional() ? told.regional().regions().keySet() : Set.of("")) {
      Cursor own = told.of(region).orElseThrow();
      if (isNewHistory(region, own)) {
        if (region.isEmpty()) {
          adopt(knownState().orLater(requests, node));
        }
        enter(region, own, heartbeat.path("replay").asBoolean(false));
      }
    }
  }

  private boolean isNewHistory(String region, Cursor told) {
    return delivered.of(region).filter(own -> own.history() >= told.history()).isEmpty();
  }

  private synchronized void enter(String region, Cursor told, boolean replay) {
    if (isNewHistory(region, told)) {
      delivered =
          delivered.with(
              region,
              delivered
                  .of(region)
                  .filter(_ -> !replay)
                  .map(own -> own.in(told.history()))
                  .orElse(told));
      if (!region.isEmpty()) {
        names.remove(region);
      }
      if (replay) {
        LOG.warn(
            "{} has lost the history of this cursor, so the feed begins again",
            region.isEmpty() ? "the cluster" : region);
      }
    }
  }

  /** The node that sends records of a later version knows that version. */
  private VerdictJson namesFor(int node, PackedRecords packed) throws IOException {
    if (!packed.names().isEmpty()) {
      return new VerdictJson(MissionCodec.decode(Base64.getDecoder().decode(packed.names())));
    }
    String region = packed.region();
    VerdictJson held = names.get(region);
    if (held != null && held.mission().version() >= packed.version()) {
      return held;
    }
    Mission mission;
    if (region.isEmpty()) {
      ClusterState latest = knownState().orLater(requests, node);
      adopt(latest);
      mission = latest.mission();
    } else {
      mission =
          RegionalReading.slice(
              requests, node, region, delivered.of(region).orElseThrow().history(), "");
    }
    if (mission.version() < packed.version()) {
      throw new IOException("it no longer knows mission version " + packed.version());
    }
    VerdictJson learnt = new VerdictJson(mission);
    names.put(region, learnt);
    return learnt;
  }

  /** A region that is taken over has new nodes, of which the other regions tell. */
  private void learnNodes(int node) throws IOException {
    requests =
        requests.to(
            RegionalReading.nodesIn(requests.get(node, requests.scoped("regions")), requests));
  }

  private synchronized ClusterState knownState() {
    return known.get();
  }

  private synchronized void adopt(ClusterState latest) {
    if (latest.revision() > known.get().revision()) {
      known = () -> latest;
      names.put("", new VerdictJson(latest.mission()));
      if (latest.placement().nodes().size() >= requests.nodes().size()) {
        requests = requests.to(latest.placement().nodes());
      }
    }
  }

  /** How many of them the listener has had. */
  private long passedOf(PackedRecords packed) {
    return delivered.of(packed.region()).orElseThrow().position(packed.shard()) - packed.first();
  }

  private synchronized void narrowSpansTo(List<RegionCursors.Proof> proved) {
    for (ShownProofs.Named due : proofs.narrowSpansTo(proved)) {
      if (!ended.isDone()) {
        listener.accept(new FeedRecord(due.record(), delivered, due.names(), false));
      }
    }
  }

  private synchronized boolean hasPassedProofs() {
    return proofs.hasPassedAny();
  }

  private synchronized void offer(
      PackedRecords packed,
      List<Verdict> verdicts,
      @Nullable VerdictJson theirNames,
      boolean aside) {
    Cursor own = delivered.of(packed.region()).orElseThrow();
    long passed = passedOf(packed);

    int at = -1;
    for (Verdict verdict : verdicts) {
      VerdictJson json = Objects.requireNonNull(theirNames);
      at = packed.hidden().nextClearBit(at + 1);
      if (ended.isDone()) {
        return;
      }
      if (at >= passed || !aside) {
        List<Verdict> pieces =
            at < passed
                ? proofs.makeUp(json, verdict)
                : aside ? proofs.passAside(json, verdict) : proofs.pass(json, verdict);
        Cursor after =
            delivered
                .with(
                    packed.region(),
                    own.with(packed.shard(), packed.first() + Math.max(passed, at + 1L)))
                .withProofs(proofs.forCursor());
        // On a regional cluster the next record may be withheld, so no flush can wait for it.
        boolean more = !after.isRegional() && packed.hidden().nextClearBit(at + 1) < packed.count();
        for (int i = 0; i < pieces.size(); i++) {
          listener.accept(
              new FeedRecord(pieces.get(i), i + 1 < pieces.size() ? delivered : after, json, more));
        }
        delivered = after;
      }
    }
    // The rest is hidden, or a restored shard has skipped the positions of what it lost.
    delivered =
        delivered.with(
            packed.region(),
            own.with(packed.shard(), packed.first() + Math.max(passed, packed.count())));
  }

  /**
   * A node that is cut off has not heard of new tokens, so a refusal is final only from most nodes,
   * or from one that had accepted the token.
   */
  private synchronized void noteRefusal(int reader, int node, RefusedException refusal) {
    refused.set(reader);
    if (!refusal.isOfToken() || admittedBy.get(node) || 2 * refused.cardinality() > readers) {
      ended.completeExceptionally(refusal);
    }
    noteHealth(reader, requests.nodes().get(node).name() + ": " + refusal.getMessage());
  }

  private synchronized void noteAdmitted(int reader, int node) {
    admittedBy.set(node);
    refused.clear(reader);
  }

  /** Says so when no reader has the whole feed, since silence would pass for calm. */
  private synchronized void noteHealth(int reader, @Nullable String trouble) {
    boolean wasStalled = troubled.cardinality() == readers;
    troubled.set(reader, trouble != null);
    boolean stalled = troubled.cardinality() == readers;
    if (stalled && !wasStalled && !ended.isDone()) {
      LOG.warn("no node has the whole feed ({}); waiting, and nothing will be missed", trouble);
    } else if (wasStalled && !stalled) {
      LOG.warn("the feed has resumed");
    }
  }
}
