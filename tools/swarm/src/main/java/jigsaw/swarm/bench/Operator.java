package jigsaw.swarm.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.FeedRecord;
import jigsaw.client.FeedSubscription;
import jigsaw.client.UnreachableException;
import jigsaw.client.VerdictQuery;
import jigsaw.core.region.SummedZones;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.SummedZone;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Delegates;
import jigsaw.swarm.bench.machine.Clock;
import jigsaw.wire.Cursor;
import tools.jackson.databind.JsonNode;

/** Reads a cluster as an operator's client does, and keeps what it saw, and when, for the judge. */
public final class Operator implements AutoCloseable {
  private static final long PATIENCE_MS = 30_000;
  private static final long RETRY_MS = 250;

  private final Mission mission;
  private final ClusterClient client;
  private final VerdictJson json;
  private final List<Run.Seen> liveFeed = Collections.synchronizedList(new ArrayList<>());
  private final List<Run.Poll> polls = Collections.synchronizedList(new ArrayList<>());
  private final Map<ClusterClient, FeedSubscription> liveReaders = new HashMap<>();
  private final Map<FeedSubscription, List<Run.Seen>> stalledFeeds = new ConcurrentHashMap<>();

  private final Names names;

  /** Regions' records get this mission's numbers after the run, so that none waits for that. */
  private final Queue<Unread> unread = new ConcurrentLinkedQueue<>();

  private record Unread(double atMs, Verdict verdict, VerdictJson names) {}

  /** Starts to follow the feed. */
  public Operator(Mission mission, ClusterClient client) {
    this.mission = mission;
    this.client = client;
    json = new VerdictJson(mission);
    names = new Names(mission);
    liveReaders.put(client, follow(liveFeed));
  }

  /** On a regional cluster each place is watched live from its own region, as its team would. */
  Operator(Mission mission, ClusterFolder folder) {
    this.mission = mission;
    client = new ClusterClient(folder);
    names = new Names(mission);
    json = new VerdictJson(withDelegates(mission));
    for (String region : folder.regions()) {
      ClusterClient local = ClusterClient.connect(folder, region);
      liveReaders.put(
          local,
          local.watch(
              local.start(),
              record -> {
                Verdict verdict = record.verdict();
                Mission theirs = record.names().mission();
                String home =
                    verdict.rule() == Verdict.LIMITS
                        ? theirs.homeOfAgent(verdict.place())
                        : theirs.homeOfPlace(verdict.rule(), verdict.place());
                if (home.equals(region)) {
                  unread.add(new Unread(Clock.nowMs(), verdict, record.names()));
                }
              }));
    }
  }

  /** Asks for one place's verdicts. A cluster that cannot answer has shown nothing. */
  public void poll(int rule, int place) {
    double askedMs = Clock.nowMs();
    try {
      query(new VerdictQuery(json.ruleName(rule), json.placeName(rule, place), "", "", ""))
          .ifPresent(
              verdicts ->
                  polls.add(
                      new Run.Poll(
                          askedMs, Clock.nowMs(), (r, p) -> r == rule && p == place, verdicts)));
    } catch (UnreachableException e) {
      // Promise 3 is about what readers are shown, not about whether they are.
    }
  }

  ClusterClient client() {
    return client;
  }

  public List<Run.Poll> polls() {
    return List.copyOf(polls);
  }

  /** Everything, once nothing is incomplete or patience has run out. */
  public List<Verdict> finalVerdicts() throws InterruptedException {
    return finalVerdicts(Set.of(), false);
  }

  /**
   * The same, without waiting for what only these agents could settle. Only after overload does
   * progress lengthen the wait.
   */
  List<Verdict> finalVerdicts(Set<Integer> neverHeard, boolean overloaded)
      throws InterruptedException {
    Predicate<Verdict> isFinal = verdict -> verdict.settled() || awaitsOnly(verdict, neverHeard);
    long beganMs = System.currentTimeMillis();
    SettlingWatch settling = new SettlingWatch(PATIENCE_MS, beganMs);
    while (true) {
      Optional<List<Verdict>> verdicts = query(VerdictQuery.ALL);
      long nowMs = System.currentTimeMillis();
      verdicts.ifPresent(
          all -> settling.see(all.stream().filter(isFinal.negate()).toList(), nowMs));
      if (settling.isOver(nowMs) || (!overloaded && nowMs - beganMs > PATIENCE_MS)) {
        return verdicts.orElse(List.of());
      }
      Thread.sleep(4 * RETRY_MS);
    }
  }

  /**
   * The feed as it was followed live, and as a second reader gets it now from the start. It tells
   * of each reader that did not get to the end in time, since the judge cannot tell the gaps in
   * such a feed from records that were lost.
   */
  List<List<Run.Seen>> feeds(Consumer<String> progress) throws InterruptedException {
    Cursor end = client.now();
    Map<FeedSubscription, Cursor> ends = new HashMap<>();
    liveReaders.forEach((local, reader) -> ends.put(reader, local.now()));
    stalledFeeds.keySet().forEach(reader -> ends.put(reader, end));
    List<Run.Seen> lateFeed = Collections.synchronizedList(new ArrayList<>());
    try (FeedSubscription late = follow(lateFeed)) {
      ends.put(late, end);
      long giveUpMs =
          System.currentTimeMillis() + Math.max(PATIENCE_MS, 2L * mission.agents().size());
      while (!ends.entrySet().stream().allMatch(one -> one.getKey().cursor().covers(one.getValue()))
          && System.currentTimeMillis() < giveUpMs) {
        Thread.sleep(RETRY_MS);
      }
      ends.forEach(
          (reader, itsEnd) -> {
            if (!reader.cursor().covers(itsEnd)) {
              progress.accept(
                  "a %s reader of the feed was still at %s, and the end was %s"
                      .formatted(
                          reader.equals(late) ? "late" : "live",
                          reader.cursor().text(),
                          itsEnd.text()));
            }
          });
    }
    for (Unread one = unread.poll(); one != null; one = unread.poll()) {
      liveFeed.add(new Run.Seen(one.atMs, renumbered(one.verdict, one.names)));
    }
    return Stream.concat(Stream.of(liveFeed, lateFeed), stalledFeeds.values().stream())
        .map(List::copyOf)
        .toList();
  }

  /** Starts readers that take nothing until the result is run. Their feeds are judged too. */
  Runnable stallReaders(int count) {
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    for (int i = 0; i < count; i++) {
      List<Run.Seen> feed = Collections.synchronizedList(new ArrayList<>());
      FeedSubscription reader =
          client.watch(
              client.start(),
              record -> {
                resumed.join();
                note(verdictOf(record), feed);
              });
      stalledFeeds.put(reader, feed);
    }
    return () -> resumed.complete(true);
  }

  /** Waits for redundancy to come back by itself, and returns a line if it does not. */
  List<String> awaitFullCopies() throws InterruptedException {
    long giveUpMs = System.currentTimeMillis() + 2 * PATIENCE_MS;
    while (true) {
      JsonNode shortages = client.refreshed().status().path("short_of_copies");
      if (shortages.isEmpty()) {
        return List.of();
      }
      if (System.currentTimeMillis() > giveUpMs) {
        return List.of(shortages.size() + " stay short of copies, such as " + shortages.get(0));
      }
      Thread.sleep(4 * RETRY_MS);
    }
  }

  @Override
  public void close() {
    liveReaders.values().forEach(FeedSubscription::close);
    stalledFeeds.keySet().forEach(FeedSubscription::close);
  }

  /** It serves only to give the regions in a summed zone's records the judge's numbers. */
  private static Mission withDelegates(Mission whole) {
    List<AgentSpec> rows = new ArrayList<>(whole.agents());
    Delegates.regionsOf(whole).forEach(region -> rows.add(SummedZones.delegateRow(region)));
    return whole.withContent(List.copyOf(rows), whole.areas(), whole.rules(), whole.history());
  }

  private static boolean awaitsOnly(Verdict verdict, Set<Integer> agents) {
    return verdict.missing().stream().anyMatch(gap -> agents.contains(gap.agent()))
        && verdict.missing().stream()
            .filter(
                gap ->
                    gap.cause() == Missing.Cause.SILENT || gap.cause() == Missing.Cause.REPLAYING)
            .allMatch(gap -> agents.contains(gap.agent()));
  }

  private FeedSubscription follow(List<Run.Seen> feed) {
    return client.watch(client.start(), record -> note(verdictOf(record), feed));
  }

  /** Each region has numbers of its own. */
  private Verdict verdictOf(FeedRecord record) {
    return record.cursor().isRegional()
        ? renumbered(record.verdict(), record.names())
        : record.verdict();
  }

  private Verdict renumbered(Verdict verdict, VerdictJson theirs) {
    return verdict.renumbered(
        (rule, place) -> {
          String name = theirs.placeName(rule, place);
          return rule == Verdict.LIMITS && SummedZone.isDelegate(name)
              ? Delegates.numberOf(mission, name)
              : names.placeNamed(rule, name);
        });
  }

  private void note(Verdict verdict, List<Run.Seen> feed) {
    if (isJudged(verdict)) {
      feed.add(new Run.Seen(Clock.nowMs(), verdict));
    }
  }

  /** Places that someone adds during the run are outside the oracle's mission. */
  private boolean isJudged(Verdict verdict) {
    return verdict.rule() == Verdict.LIMITS
        || (verdict.rule() < mission.rules().size()
            && verdict.place() < mission.rules().get(verdict.rule()).places().size());
  }

  private Optional<List<Verdict>> query(VerdictQuery query) {
    List<String> lines = new ArrayList<>();
    return client.verdicts(query, lines::add)
        ? Optional.of(
            lines.stream()
                .map(Json.MAPPER::readTree)
                .filter(record -> record.path("version").asInt(0) <= mission.version())
                .map(record -> json.read(record).verdict())
                .toList())
        : Optional.empty();
  }
}
