package jigsaw.node.http;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import jigsaw.node.http.request.Reply;

/** One scrape's metrics. */
final class Exposition {
  private static final String PREFIX = "jigsaw_";

  private final PrometheusRegistry registry = new PrometheusRegistry();

  Gauge gauge(String name, String help, String... labels) {
    return Gauge.builder().name(PREFIX + name).help(help).labelNames(labels).register(registry);
  }

  void gauge(String name, String help, double value) {
    gauge(name, help).set(value);
  }

  void flag(String name, String help, boolean value) {
    gauge(name, help, value ? 1 : 0);
  }

  /** The name gets {@code _total} after it. */
  void counter(String name, String help, double total) {
    counter(name, help).inc(total);
  }

  Counter counter(String name, String help, String... labels) {
    return Counter.builder().name(PREFIX + name).help(help).labelNames(labels).register(registry);
  }

  void add(Collector lasting) {
    registry.register(lasting);
  }

  void send(Reply reply) throws IOException {
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    writer.write(reply.begin(writer.getContentType()), registry.scrape());
  }
}
