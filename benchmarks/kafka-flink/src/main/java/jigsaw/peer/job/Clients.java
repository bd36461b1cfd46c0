package jigsaw.peer.job;

import java.util.Properties;

/** The settings of every Kafka client: safe writes, and quick to find a partition's new leader. */
public final class Clients {
  private Clients() {}

  public static Properties common(String servers) {
    Properties settings = new Properties();
    settings.put("bootstrap.servers", servers);
    settings.put("retry.backoff.ms", "50");
    settings.put("retry.backoff.max.ms", "100");
    settings.put("reconnect.backoff.max.ms", "200");
    settings.put("enable.metrics.push", "false");
    return settings;
  }

  public static Properties producer(String servers) {
    Properties settings = common(servers);
    settings.put("acks", "all");
    settings.put("enable.idempotence", "true");
    settings.put("linger.ms", "0");
    return settings;
  }

  public static Properties consumer(String servers) {
    Properties settings = common(servers);
    settings.put("fetch.max.wait.ms", "100");
    settings.put("receive.buffer.bytes", "-1");
    return settings;
  }
}
