package jigsaw.peer.job;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** The Flink process: a job manager and a task manager in one JVM, with one job for each round. */
public final class FlinkJob {
  private FlinkJob() {}

  /** The arguments are the run's folder, the brokers, and then Flink settings as KEY=VALUE. */
  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    Configuration settings = new Configuration();
    settings.setString(
        "execution.checkpointing.dir", folder.resolve("checkpoints").toUri().toString());
    Stream.of(args)
        .skip(2)
        .map(pair -> pair.split("=", 2))
        .forEach(pair -> settings.setString(pair[0], pair[1]));
    JobClient rehearsal = start(Round.REHEARSAL, folder, args[1], settings);
    JobClient measured = start(Round.MEASURED, folder, args[1], settings);
    long stopMs = read(Round.REHEARSAL.missionFile(folder)).endsMs() - Round.PAUSE_MS;
    Thread.sleep(Math.max(0, stopMs - System.currentTimeMillis()));
    rehearsal.cancel().get();
    measured.getJobExecutionResult().get();
  }

  private static JobClient start(Round round, Path folder, String servers, Configuration settings)
      throws Exception {
    String missionFile = round.missionFile(folder).toString();
    Rules.Opener rules = () -> new Rules(read(Path.of(missionFile)));
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.createLocalEnvironment(settings);
    flink
        .fromSource(source(round, servers), WatermarkStrategy.noWatermarks(), "events")
        .flatMap(new Locate(rules))
        .keyBy(piece -> piece.key, Types.INT)
        .process(new Detect(rules))
        .sinkTo(sink(round, servers));
    return flink.executeAsync(round.name());
  }

  private static KafkaSource<byte[]> source(Round round, String servers) {
    Properties settings = Clients.consumer(servers);
    settings.put("partition.discovery.interval.ms", "0");
    settings.put("commit.offsets.on.checkpoint", "false");
    settings.put("register.consumer.metrics", "false");
    return KafkaSource.<byte[]>builder()
        .setProperties(settings)
        .setTopics(round.eventsTopic())
        .setValueOnlyDeserializer(new AsTheyAre())
        .build();
  }

  private static KafkaSink<byte[]> sink(Round round, String servers) {
    return KafkaSink.<byte[]>builder()
        .setKafkaProducerConfig(Clients.producer(servers))
        .setDeliveryGuarantee(DeliveryGuarantee.AT_LEAST_ONCE)
        .setRecordSerializer(
            KafkaRecordSerializationSchema.<byte[]>builder()
                .setTopic(round.violationsTopic())
                .setValueSerializationSchema(new AsTheyAre())
                .build())
        .build();
  }

  private static Mission read(Path file) {
    try {
      return MissionCodec.decode(Files.readAllBytes(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class AsTheyAre extends AbstractDeserializationSchema<byte[]>
      implements SerializationSchema<byte[]> {
    private static final long serialVersionUID = 1;

    @Override
    public byte[] deserialize(byte[] bytes) {
      return bytes;
    }

    @Override
    public byte[] serialize(byte[] bytes) {
      return bytes;
    }
  }
}
