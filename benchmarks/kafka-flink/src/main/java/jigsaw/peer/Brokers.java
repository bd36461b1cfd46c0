package jigsaw.peer;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.files.text.InputException;
import jigsaw.peer.job.Clients;
import jigsaw.peer.job.Round;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;

/** Three Kafka processes on loopback, each both a broker and a KRaft controller. */
final class Brokers {
  static final int COUNT = 3;

  /** The JVM options of Kafka's own start script. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xms1g",
          "-Xmx1g",
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=20",
          "-XX:InitiatingHeapOccupancyPercent=35",
          "-XX:+ExplicitGCInvokesConcurrent");

  private final Path folder;
  private final int basePort;
  private final Tuning tuning;
  private final Jvms jvms;

  Brokers(Path folder, int basePort, Tuning tuning, Jvms jvms) {
    this.folder = folder;
    this.basePort = basePort;
    this.tuning = tuning;
    this.jvms = jvms;
  }

  String servers() {
    return IntStream.range(0, COUNT).mapToObj(this::address).collect(Collectors.joining(","));
  }

  /** Formats and starts the brokers, and returns once the topics exist. */
  void up() throws IOException, InterruptedException, ExecutionException {
    String clusterId = Uuid.randomUuid().toString();
    List<Process> formatters = new ArrayList<>();
    for (int broker = 0; broker < COUNT; broker++) {
      writeSettings(broker);
      formatters.add(
          jvms.launch(
              name(broker),
              List.of(
                  "kafka.tools.StorageTool",
                  "format",
                  "--cluster-id=" + clusterId,
                  "--config=" + settingsFile(broker))));
    }
    for (int broker = 0; broker < COUNT; broker++) {
      if (formatters.get(broker).waitFor() != 0) {
        throw new InputException(
            name(broker), 0, "Kafka refused its settings; run with --keep and read its log");
      }
      start(broker);
    }
    try (Admin admin = Admin.create(Clients.common(servers()))) {
      while (admin.describeCluster().nodes().get().size() < COUNT && jvms.crashed().isEmpty()) {
        Thread.sleep(100);
      }
      List<NewTopic> topics = new ArrayList<>();
      for (Round round : Round.values()) {
        topics.add(new NewTopic(round.eventsTopic(), tuning.partitions, (short) COUNT));
        topics.add(new NewTopic(round.violationsTopic(), 1, (short) COUNT));
      }
      admin.createTopics(topics).all().get();
    }
  }

  void start(int broker) throws IOException {
    List<String> arguments = new ArrayList<>(JVM_OPTIONS);
    arguments.addAll(List.of("kafka.Kafka", settingsFile(broker).toString()));
    jvms.start(name(broker), arguments);
  }

  /** The index of the active controller, whose loss costs an election as well. */
  int controller() throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Clients.common(servers()))) {
      return admin.describeMetadataQuorum().quorumInfo().get().leaderId() - 1;
    }
  }

  /** The measured round's log segments. Index files are left out: they are sparse. */
  long diskBytes() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files
          .filter(file -> file.toString().endsWith(".log"))
          .filter(
              file ->
                  Stream.of(Round.MEASURED.eventsTopic(), Round.MEASURED.violationsTopic())
                      .anyMatch(file.toString()::contains))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }

  static String name(int broker) {
    return "n" + (broker + 1);
  }

  private void writeSettings(int broker) throws IOException {
    Properties settings = new Properties();
    try (InputStream shared = Brokers.class.getResourceAsStream("/broker.properties")) {
      settings.load(shared);
    }
    settings.put("node.id", Integer.toString(broker + 1));
    settings.put("log.dirs", data(broker).toString());
    settings.put(
        "listeners", "PLAINTEXT://" + address(broker) + ",CONTROLLER://" + address(COUNT + broker));
    settings.put(
        "controller.quorum.voters",
        IntStream.range(0, COUNT)
            .mapToObj(i -> (i + 1) + "@" + address(COUNT + i))
            .collect(Collectors.joining(",")));
    settings.putAll(tuning.brokerSettings);
    try (Writer out = Files.newBufferedWriter(settingsFile(broker))) {
      settings.store(out, null);
    }
  }

  private String address(int portOffset) {
    return "127.0.0.1:" + (basePort + portOffset);
  }

  private Path data(int broker) {
    return folder.resolve(name(broker));
  }

  private Path settingsFile(int broker) {
    return folder.resolve(name(broker) + ".properties");
  }
}
