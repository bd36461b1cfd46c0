package jigsaw.peer;

import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import jigsaw.peer.job.Clients;
import jigsaw.peer.job.Round;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The fleet's Kafka producers. Each writes to one partition, which keeps every agent in order. */
final class Producers implements AutoCloseable {
  private final List<KafkaProducer<byte[], byte[]>> producers;
  private final int partitions;
  private final LongAdder failures = new LongAdder();

  Producers(String servers, int count, Tuning tuning) {
    partitions = tuning.partitions;
    Properties settings = Clients.producer(servers);
    settings.put("compression.type", tuning.compression);
    // A producer that has fallen behind catches up in few requests, each of which costs a sync.
    settings.put("batch.size", Integer.toString(4 * PeerPlayer.MAX_PACK_BYTES));
    producers =
        Stream.generate(
                () ->
                    new KafkaProducer<>(
                        settings, new ByteArraySerializer(), new ByteArraySerializer()))
            .limit(count)
            .toList();
    for (Round round : Round.values()) {
      producers.parallelStream().forEach(producer -> producer.partitionsFor(round.eventsTopic()));
    }
  }

  int count() {
    return producers.size();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback sees the outcome.
  void send(Round round, int producer, byte[] pack) {
    producers
        .get(producer)
        .send(
            new ProducerRecord<>(round.eventsTopic(), producer % partitions, null, pack),
            (written, failure) -> failures.add(failure == null ? 0 : 1));
  }

  /** Waits for every record's outcome, and returns how many were not stored. */
  long flush() {
    producers.forEach(KafkaProducer::flush);
    return failures.sum();
  }

  @Override
  public void close() {
    producers.parallelStream().forEach(producer -> producer.close(Duration.ZERO));
  }
}
