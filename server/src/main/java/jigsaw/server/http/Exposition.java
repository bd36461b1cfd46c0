package jigsaw.server.http;

import java.util.LinkedHashMap;
import java.util.Map;

/** Prometheus's text format, version 0.0.4. */
final class Exposition {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final Map<String, StringBuilder> families = new LinkedHashMap<>();

  /**
   * Adds a sample. A name that ends in _total is a counter. Labels are names and values in turn.
   */
  void add(String name, Number value, String... labels) {
    String type = name.endsWith("_total") ? "counter" : "gauge";
    StringBuilder lines =
        families.computeIfAbsent(
            name, _ -> new StringBuilder("# TYPE jigsaw_" + name + " " + type + "\n"));
    lines.append("jigsaw_").append(name);
    for (int i = 0; i < labels.length; i += 2) {
      String text = labels[i + 1].replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
      lines.append(i == 0 ? '{' : ',').append(labels[i]).append("=\"").append(text).append('"');
    }
    lines.append(labels.length > 0 ? "} " : " ").append(value).append('\n');
  }

  void add(String name, boolean value, String... labels) {
    add(name, value ? 1 : 0, labels);
  }

  String text() {
    return String.join("", families.values());
  }
}
