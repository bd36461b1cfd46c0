package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.core.spec.Mission;

/**
 * Tells {@code agent run} of a past day, in a numbered feed with the lines' own times. It flies to
 * and fro over its site and takes pictures, and after each start it sends its last lines again.
 */
final class RebootingRobot implements Callable<Void> {
  private static final long FIX_EVERY_MS = 2500;
  private static final int LINES_SENT_AGAIN = 50;

  /** A kill finds these in the pipe, in memory or on disk. */
  private static final int LINES_UNDER_WAY = 20;

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private enum Stop {
    REBOOT,
    BATTERY_PULLED,
    SHUT_DOWN_FOR_A_BATTERY,
    END
  }

  private static final List<Stop> STOPS =
      List.of(
          Stop.REBOOT, Stop.BATTERY_PULLED, Stop.REBOOT, Stop.SHUT_DOWN_FOR_A_BATTERY, Stop.END);

  private record Told(long number, long timeMs, String line) {}

  private final Path cluster;
  private final ClusterClient client;
  private final int index;
  private final long startsMs;
  private final long runMs;
  private final Random random;
  private final List<Told> told = new ArrayList<>();
  private long nowMs;
  private long scanMs = Long.MAX_VALUE;
  private long collections;
  private int north;

  RebootingRobot(Path cluster, int index, Instant starts, Instant ends) {
    this.cluster = cluster;
    this.index = index;
    client = ClusterClient.connect(ClusterFolder.open(cluster));
    startsMs = starts.toEpochMilli();
    runMs = (ends.toEpochMilli() - startsMs) / STOPS.size();
    random = new Random(index);
    nowMs = startsMs + 1000;
  }

  /** It collects the other kind once, at the time returned, well inside a window. */
  Instant scanAfterItsFirstReboot() {
    scanMs = startsMs + runMs + 135_000;
    return Instant.ofEpochMilli(scanMs);
  }

  long madeCollections() {
    return collections;
  }

  long storedCollections() {
    List<String> lines = new ArrayList<>();
    client.evidence(index, lines::add);
    return lines.stream().filter(line -> line.contains("\"type\":\"collect\"")).count();
  }

  @Override
  public Void call() throws Exception {
    for (int run = 0; run < STOPS.size(); run++) {
      Stop stop = STOPS.get(run);
      int first = Math.max(0, told.size() - LINES_SENT_AGAIN);
      workUntil(startsMs + (run + 1) * runMs - 1000);
      if (stop == Stop.BATTERY_PULLED || stop == Stop.SHUT_DOWN_FOR_A_BATTERY) {
        tell("\"type\":\"off\"");
        nowMs += random.nextLong(300_000, 1_800_000);
      } else {
        nowMs += random.nextLong(20_000, 90_000);
      }
      runAgent(told.subList(first, told.size()), stop);
    }
    return null;
  }

  private void workUntil(long endMs) {
    for (; nowMs < endMs; nowMs += FIX_EVERY_MS) {
      north = Math.clamp(north + random.nextInt(-1, 2), -3, 3);
      if (nowMs >= scanMs) {
        nowMs = scanMs;
        scanMs = Long.MAX_VALUE;
        collect("radio");
      } else if (random.nextInt(100) == 0) {
        collect("imagery");
      } else {
        tell("\"type\":\"position\"");
      }
      if (random.nextInt(300) == 0) {
        nowMs += random.nextLong(4000, 60_000);
      }
    }
  }

  private void collect(String kind) {
    collections++;
    tell("\"type\":\"collect\",\"kind\":\"" + kind + "\"");
  }

  private void tell(String fields) {
    long number = told.size() + 1L;
    String line =
        "{%s,\"t\":%d,\"clock_set\":0,\"feed_seq\":%d,\"lat\":%s,\"lon\":1%d}\n"
            .formatted(fields, nowMs, number, 50 + north / 1e4, index);
    told.add(new Told(number, nowMs, line));
  }

  private void runAgent(List<Told> lines, Stop stop) throws IOException, InterruptedException {
    Path replies = cluster.resolveSibling("replies-" + index);
    Path errors = cluster.resolveSibling("errors-" + index);
    Process agent =
        new ProcessBuilder(Jigsaw.command("agent", "run", "d-" + index, "--cluster", cluster))
            .redirectOutput(replies.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      Writer feed = agent.outputWriter();
      int early = lines.size() - (stop == Stop.BATTERY_PULLED ? 0 : LINES_UNDER_WAY);
      send(lines.subList(0, early), feed);
      awaitStored(lines.get(early - 1));
      send(lines.subList(early, lines.size()), feed);
      if (stop == Stop.END) {
        feed.write("{\"type\":\"alive\",\"feed_seq\":" + told.size() + "}\n");
      }
      if (stop == Stop.END || stop == Stop.SHUT_DOWN_FOR_A_BATTERY) {
        feed.close();
        assertThat(agent.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
        assertThat(agent.exitValue()).as(Files.readString(errors)).isZero();
      }
    } finally {
      agent.destroyForcibly().waitFor();
    }
    assertThat(Files.readAllLines(replies)).noneMatch(reply -> reply.contains("\"error\""));
  }

  private static void send(List<Told> lines, Writer feed) throws IOException {
    for (Told each : lines) {
      feed.write(each.line);
    }
    feed.flush();
  }

  private void awaitStored(Told line) throws InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    ClusterClient.Period since = new ClusterClient.Period(line.timeMs - 1000, Mission.NO_END);
    List<String> stored = new ArrayList<>();
    while (stored.isEmpty()) {
      assertThat(Instant.now()).as("the wait for d-%d's lines", index).isBefore(deadline);
      Thread.sleep(200);
      client.evidence(index, line.number, Long.MAX_VALUE, since, stored::add);
    }
  }
}
