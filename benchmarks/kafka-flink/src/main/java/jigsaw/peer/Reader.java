package jigsaw.peer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Run;
import jigsaw.peer.job.Clients;
import jigsaw.peer.job.Round;
import jigsaw.swarm.bench.machine.Clock;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** The operator's client: it follows the Violations' topics and notes when it has each record. */
final class Reader {
  private Reader() {}

  /** Returns the measured round's records once the clock shows {@code untilMs}. */
  static List<Run.Seen> follow(String servers, long untilMs) {
    Properties settings = Clients.consumer(servers);
    settings.put("auto.offset.reset", "earliest");
    List<Run.Seen> feed = new ArrayList<>();
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(
          Stream.of(Round.values())
              .map(round -> new TopicPartition(round.violationsTopic(), 0))
              .toList());
      while (System.currentTimeMillis() < untilMs) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(100));
        double atMs = Clock.nowMs();
        for (ConsumerRecord<byte[], byte[]> record :
            records.records(Round.MEASURED.violationsTopic())) {
          Verdict.Subject about = Verdict.Subject.read(new ByteReader(record.value()));
          feed.add(
              new Run.Seen(
                  atMs, Verdict.violation(about, Evidence.INCOMPLETE, List.of(), List.of())));
        }
      }
    }
    return feed;
  }
}
