package jigsaw.peer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The peer's settings. The defaults gave the best live wait at the standard load. */
final class Tuning {
  @Option(names = "--linger-ms", description = "How long a producer gathers events for one record.")
  int lingerMs = 70;

  @Option(names = "--producers", description = "Kafka producers; 0 gives each squad its own.")
  int producers;

  @Option(names = "--partitions", description = "Partitions of the events' topic.")
  int partitions = 12;

  @Option(names = "--compression", description = "The producers' codec: none, lz4 or zstd.")
  String compression = "none";

  @Option(names = "--parallelism", description = "Flink's parallelism.")
  int parallelism = 4;

  @Option(names = "--buffer-timeout-ms", description = "Flink's buffer timeout.")
  int bufferTimeoutMs = 5;

  @Option(
      names = "--broker",
      paramLabel = "KEY=VALUE",
      description = "Overrides a setting in broker.properties.")
  Map<String, String> brokerSettings = new LinkedHashMap<>();

  List<String> flinkSettings() {
    return List.of(
        "parallelism.default=" + parallelism,
        "execution.buffer-timeout.interval=" + bufferTimeoutMs + "ms",
        "execution.checkpointing.interval=10s",
        "pipeline.object-reuse=true",
        "pipeline.generic-types=false");
  }

  String describe() {
    return "linger %d ms, %s, %d partitions, compression %s, parallelism %d, buffer timeout %d ms%s"
        .formatted(
            lingerMs,
            producers == 0 ? "a producer for each squad" : producers + " producers",
            partitions,
            compression,
            parallelism,
            bufferTimeoutMs,
            brokerSettings.isEmpty() ? "" : ", " + brokerSettings);
  }
}
