package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.reading.Polling;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.judge.oracle.Oracle;
import jigsaw.swarm.bench.machine.Folders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * A {@link Week} on a real cluster that keeps evidence for seconds, with an operator's orders
 * between the days. Each day is played from the week's start, so all that has expired is sent
 * again.
 *
 * <p>Run it with {@code mvn -pl tests/system-tests -am test -Dtest=BackDatedWeekTest -Dweek=true}.
 */
@EnabledIfSystemProperty(named = "week", matches = "true")
class BackDatedWeekTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  /** An idle shard logs two entries a second, and at least every 2,000th brings a snapshot. */
  private static final Duration SNAPSHOT_PATIENCE = Duration.ofMinutes(20);

  private static final int CLASSES_SHOWN = 12;

  /**
   * What one node holds once a day's evidence has had time to expire.
   *
   * @param raftBytes the shard's log, which is also in the heap until a snapshot ends it
   * @param snapshots the files of the shard's snapshots
   */
  private record Footprint(
      long segmentBytes, long dataBytes, long raftBytes, List<String> snapshots, long heapBytes) {
    /** The log's size depends on how its entries fell. */
    long heapBesideLogBytes() {
      return heapBytes - raftBytes;
    }
  }

  private final Week week =
      new Week((System.currentTimeMillis() / Week.DAY_MS - Week.DAYS) * Week.DAY_MS);
  @TempDir private Path temp;

  @Test
  void aWeekOfChangesIsJudgedRightWithFlatMemoryAndDisk() throws Exception {
    Path dir = temp.resolve("c");
    List<Footprint> days = new ArrayList<>();
    try (RunningCluster cluster = new RunningCluster(dir, week.writeMission(temp, 0))) {
      cluster.up();
      play(0);
      order("retention", "3s");
      for (int day = 1; day < Week.DAYS; day++) {
        giveOrdersFor(day, cluster);
        play(day);
        awaitExpiry(day);
        if (day == Week.DAYS - 1) {
          awaitOldLogsGone(cluster, days.getLast());
        }
        days.add(footprint(cluster));
        System.out.println("day " + day + ": " + days.getLast());
      }
      judgeVerdicts();
      checkWhatIsKept();
    }
    // Day 3 is the first after the lost agent's hours, which stay for its spool's sake.
    Footprint early = days.get(2);
    assertThat(days.getLast().segmentBytes).isLessThan(early.segmentBytes * 3 / 2);
    assertThat(days.getLast().heapBesideLogBytes()).isLessThan(early.heapBesideLogBytes() * 10 / 9);
  }

  private void giveOrdersFor(int day, RunningCluster cluster) throws Exception {
    Path dir = cluster.dir();
    switch (day) {
      case 1 -> {
        order("key", "rotate", Week.name(1), Week.name(2));
        order("cluster", "restart");
      }
      case 2 -> order("agent", "lose", Week.name(Week.LOST), "--from", week.dayMs(day));
      case 3 -> apply(day);
      case 4 -> {
        apply(day);
        order("cluster", "add", "n4", "--host", "127.0.0.1", "--base-port", Ports.next());
        Jigsaw.succeed("cluster", "up", dir);
        order("cluster", "drain", "n1");
      }
      case 5 -> {
        apply(day);
        order("agent", "retire", Week.name(Week.RETIRED_ON_DAY_5), "--from", week.dayMs(day));
      }
      default -> {
        ProcessHandle node = ProcessHandle.of(cluster.pid("n2")).orElseThrow();
        node.destroyForcibly();
        node.onExit().get();
        Files.move(cluster.node("n2").resolve("data"), temp.resolve("lost-disk"));
        Jigsaw.succeed("cluster", "up", dir);
      }
    }
    Jigsaw.succeed("cluster", "ready", "--cluster", dir);
  }

  /** A place that nobody can reach at once is decided some minutes into the day. */
  private void apply(int day) throws Exception {
    order(
        "mission", "apply", week.writeMission(temp, day), "--from", week.dayMs(day) + Week.LAP_MS);
  }

  private void order(Object... words) throws Exception {
    Jigsaw.succeed(
        Stream.concat(
                Stream.of(words), Stream.of("--cluster", temp.resolve("c"), "--reason", "the week"))
            .toArray());
  }

  /** The agents start from the latest mission, as restarted robots would. */
  private void play(int day) throws Exception {
    Path robots = temp.resolve("robots-" + day);
    Path dir = temp.resolve("c");
    try (Stream<Path> files = Files.walk(dir, 2)) {
      for (Path file : files.filter(path -> !path.startsWith(dir.resolve("nodes"))).toList()) {
        Files.copy(file, robots.resolve(dir.relativize(file).toString()));
      }
    }
    Files.write(robots.resolve("mission.bin"), MissionCodec.encode(client().mission()));
    week.writeTrace(temp.resolve("trace.jsonl"), day);
    Jigsaw.succeed("swarm", temp.resolve("trace.jsonl"), "--cluster", robots);
  }

  private void awaitExpiry(int day) throws Exception {
    // The lost agent holds all back until it is given up, and the rule of day 4 a whole day.
    long dueMs = week.dayMs(day + 1) - (day == 4 ? 25 : day == 1 ? 8 : 7) * Week.HOUR_MS;
    Instant deadline = Instant.now().plus(PATIENCE);
    JsonNode node = client().documentOf(2, "node");
    while (!node.has("expired_through")
        || Times.parse(node.path("expired_through").asString()) < dueMs) {
      assertThat(Instant.now()).as("day %d expires: %s", day, node).isBefore(deadline);
      Thread.sleep(500);
      node = client().documentOf(2, "node");
    }
    // Segments that hold some later evidence go after twice the setting.
    Thread.sleep(8000);
  }

  /** These parts of the log are in the heap and not in its file, so they cannot be subtracted. */
  private static void awaitOldLogsGone(RunningCluster cluster, Footprint dayBefore)
      throws InterruptedException {
    // The node that gave the emptied one its log keeps that copy for 30 s.
    Thread.sleep(30_000);
    // The 200 entries before a snapshot stay until the next, and may be the daily rule's recalls.
    assertThat(
            Polling.until(
                SNAPSHOT_PATIENCE,
                () -> Collections.disjoint(snapshotsOf(cluster), dayBefore.snapshots)))
        .as("a snapshot replaces %s", dayBefore.snapshots)
        .isTrue();
  }

  private static List<String> snapshotsOf(RunningCluster cluster) {
    File shard = cluster.node("n3").resolve("data/raft-shard-0").toFile();
    return List.of(shard.list((_, name) -> name.matches("snapshot-\\p{XDigit}+")));
  }

  private static Footprint footprint(RunningCluster cluster) throws IOException {
    Path data = cluster.node("n3").resolve("data");
    long segmentBytes =
        Stream.of(data.toFile().listFiles((_, name) -> name.matches("stripe-\\d+")))
            .flatMap(
                stripe -> Stream.of(stripe.listFiles((_, name) -> name.startsWith("segment-"))))
            .mapToLong(File::length)
            .sum();
    return new Footprint(
        segmentBytes,
        Folders.bytes(data),
        Files.size(data.resolve("raft-shard-0/log")),
        snapshotsOf(cluster),
        liveHeapBytes(cluster.pid("n3")));
  }

  private static long liveHeapBytes(long pid) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process histogram = new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram").start();
    String classes = new String(histogram.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    classes.lines().limit(CLASSES_SHOWN).forEach(System.out::println);
    Matcher total = Pattern.compile("Total +\\d+ +(\\d+)").matcher(classes);
    assertThat(total.find()).isTrue();
    return Long.parseLong(total.group(1));
  }

  private void judgeVerdicts() throws Exception {
    Oracle oracle = week.oracle(Files.createDirectory(temp.resolve("truth")));
    Mission stated = oracle.mission();
    Mission mission = client().mission();
    Map<String, Long> windows = new TreeMap<>();
    String lines =
        Jigsaw.succeed(
            "verdicts", "--cluster", temp.resolve("c"), "--json", "--to", week.dayMs(Week.DAYS));
    Map<List<Integer>, BitSet> broken = new HashMap<>();
    for (String line : lines.lines().toList()) {
      Verdict verdict = new VerdictJson(mission).read(line).verdict();
      assertThat(verdict.rule()).as(line).isNotEqualTo(Verdict.LIMITS);
      assertThat(verdict.settled() && !verdict.contradicted()).as(line).isTrue();
      RuleSpec spec = mission.rules().get(verdict.rule());
      int rule = stated.rules().stream().map(RuleSpec::name).toList().indexOf(spec.name());
      int place =
          stated.rules().get(rule).places().stream()
              .map(PlaceSpec::name)
              .toList()
              .indexOf(spec.places().get(verdict.place()).name());
      int from = (int) (mission.windowOf(verdict.fromMs()) - mission.firstWindow());
      int to = (int) (mission.windowOf(verdict.toMs()) - mission.firstWindow());
      int brokenWindows =
          broken
              .computeIfAbsent(List.of(rule, place), _ -> oracle.broken(rule, place))
              .get(from, to)
              .cardinality();
      assertThat(brokenWindows)
          .as(line)
          .isEqualTo(verdict.answer() == Answer.VIOLATION ? to - from : 0);
      verdict
          .missing()
          .forEach(gap -> assertThat(isExpected(gap, verdict, spec)).as(line).isTrue());
      windows.merge(spec.name() + " " + Json.word(verdict.answer()), (long) to - from, Long::sum);
    }
    System.out.println("windows: " + windows);
    long ofADay = Week.DAY_MS / mission.windowMs();
    // Two sites, a zone and two cells all week, a site for four days, and a zone for one.
    assertThat(windows.values().stream().mapToLong(n -> n).sum())
        .isEqualTo((5 * 7 + 4 + 1) * ofADay - Week.LAP_MS / mission.windowMs());
    assertThat(windows)
        .containsKeys(
            "jigsaw violation",
            "radio violation",
            "crowding violation",
            "daily unknown",
            "daily clear");
  }

  private boolean isExpected(Missing gap, Verdict verdict, RuleSpec rule) {
    return gap.cause() == Missing.Cause.EXPIRED
        ? rule.name().equals("daily")
        : gap.cause() == Missing.Cause.DECLARED_LOST
            && verdict.fromMs() >= week.dayMs(2) - Week.HOUR_MS - 60_000
            && verdict.toMs() <= week.dayMs(2) + rule.withinMs() + 60_000;
  }

  /** The first night's Violations have outlived a replaced node and a lost disk. */
  private void checkWhatIsKept() throws Exception {
    long nightMs = week.dayMs(0);
    assertThat(prove("jigsaw", "mill", nightMs + 5 * Week.HOUR_MS).status()).isZero();
    assertThat(prove("radio", "field", nightMs + 4 * Week.HOUR_MS).status()).isZero();
    assertThat(prove("crowding", "quay", nightMs + 3 * Week.HOUR_MS + 600_000).status()).isZero();
    assertThat(prove("radio", "field", week.dayMs(Week.DAYS) - Week.HOUR_MS).out())
        .contains("Proved by", "is signed by the cluster");
    assertThat(prove("radio", "field", nightMs + 12 * Week.HOUR_MS).err())
        .contains("has expired", "report --signed");
    assertThat(
            Jigsaw.succeed(
                "explain",
                "radio",
                "field",
                nightMs + 12 * Week.HOUR_MS,
                "--cluster",
                temp.resolve("c")))
        .contains("has expired");
    assertThat(
            Jigsaw.succeed(
                "evidence", "--cluster", temp.resolve("c"), "--agent", Week.name(1), "--json"))
        .contains("\"expired\":true", "\"kind\":\"imagery\"");
    assertThat(Jigsaw.succeed("audit", "--cluster", temp.resolve("c")))
        .contains("retention: forever -> 3s");
  }

  private Jigsaw.Outcome prove(String rule, String place, long atMs) throws Exception {
    Jigsaw.Outcome outcome =
        Jigsaw.run(
            "prove",
            rule,
            place,
            atMs,
            "--cluster",
            temp.resolve("c"),
            "--out",
            temp.resolve("proof.jsonl.gz"));
    System.out.print(outcome.out() + outcome.err());
    return outcome;
  }

  private ClusterClient client() {
    return ClusterClient.connect(ClusterFolder.open(temp.resolve("c")));
  }
}
