package jigsaw.files.text;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A YAML mapping that knows its lines. A bad value is reported, and a stand-in is returned. */
public final class YamlSection {
  private static final String PLAIN_NAME = "[\\w-][\\w.-]{0,199}";

  private static final Set<String> NULLS = Set.of("", "~", "null");

  private static final int MOST_NESTING = 3;
  private static final int MOST_NESTING_OF_FILE = 50;

  private final Path file;
  private final FileProblems findings;
  private final long line;
  private final Map<String, NodeTuple> entries = new LinkedHashMap<>();
  private final Set<String> misspelt = new HashSet<>();

  private YamlSection(Path file, MappingNode mapping, FileProblems findings) {
    this.file = file;
    this.findings = findings;
    this.line = lineOf(mapping.getStartMark());
    for (NodeTuple entry : mapping.getValue()) {
      String key = entry.getKeyNode() instanceof ScalarNode scalar ? scalar.getValue() : "?";
      if (entries.put(key, entry) != null) {
        error(key, "'" + key + "' is given twice");
      }
    }
  }

  /** The file's top mapping. Throws InputException if there is none. */
  public static YamlSection parse(Path file, FileProblems findings) {
    return parse(file, findings, "a mission, with the keys name, starts, roster and rules");
  }

  /** The same for a file of another kind, which {@code expected} describes. */
  public static YamlSection parse(Path file, FileProblems findings, String expected) {
    Optional<Node> root;
    try {
      String text = TextFile.read(file);
      LoadSettings settings = LoadSettings.builder().build();
      refuseDeepNesting(file, new Parse(settings).parseString(text));
      root = new Compose(settings).composeString(text);
    } catch (MarkedYamlEngineException e) {
      throw new InputException(
          file.toString(), lineOf(e.getProblemMark()), "not valid YAML: " + e.getProblem());
    } catch (YamlEngineException e) {
      throw new InputException(file.toString(), 0, "not valid YAML: " + e.getMessage());
    }
    if (root.orElse(null) instanceof MappingNode mapping) {
      return new YamlSection(file, mapping, findings);
    }
    throw new InputException(file.toString(), 1, "expected " + expected);
  }

  /** The library composes by recursion, and has no limit of its own. */
  private static void refuseDeepNesting(Path file, Iterable<Event> events) {
    int depth = 0;
    for (Event event : events) {
      if (event instanceof CollectionEndEvent) {
        depth--;
      } else if (event instanceof CollectionStartEvent && ++depth > MOST_NESTING_OF_FILE) {
        throw new InputException(
            file.toString(), lineOf(event.getStartMark()), "it is nested too deeply");
      }
    }
  }

  public void allowOnly(List<String> keys, String what) {
    for (String key : new Leftovers(entries.keySet()).but(keys).names()) {
      error(key, Spelling.unknown(what, key, keys));
      String meant = Spelling.suggestion(key, keys);
      if (meant != null) {
        misspelt.add(meant);
      }
    }
  }

  /** In the file's order. */
  public List<String> keys() {
    return List.copyOf(entries.keySet());
  }

  /** Whether the key has a value, or would have but for a mistake that is already reported. */
  public boolean mentions(String key) {
    return value(key) != null || misspelt.contains(key);
  }

  public <T> T required(String key, Function<String, T> parse, T standIn) {
    require(key);
    return optional(key, parse, standIn);
  }

  public <T> T optional(String key, Function<String, T> parse, T fallback) {
    Node value = value(key);
    return value == null ? fallback : scalar(key, value, parse).orElse(fallback);
  }

  public <T> List<T> scalars(String key, Function<String, T> parse) {
    return items(key).stream().flatMap(item -> scalar(key, item, parse).stream()).toList();
  }

  public List<YamlSection> sections(String key) {
    List<YamlSection> sections = new ArrayList<>();
    for (Node item : items(key)) {
      if (item instanceof MappingNode mapping) {
        sections.add(new YamlSection(file, mapping, findings));
      } else {
        findings.error(
            file, lineOf(item.getStartMark()), key + ": each item must have keys and values");
      }
    }
    return sections;
  }

  /** The key's own keys and values, or null if it has anything else. */
  public @Nullable YamlSection section(String key) {
    return value(key) instanceof MappingNode mapping
        ? new YamlSection(file, mapping, findings)
        : null;
  }

  /** Whether the key holds a list, or keys of its own. */
  public boolean isNested(String key) {
    return value(key) instanceof MappingNode || value(key) instanceof SequenceNode;
  }

  /** Parses a value of any form as JSON, whose single values are all strings. */
  public <T> Optional<T> nested(String key, Function<JsonNode, T> parse) {
    Node value = value(key);
    try {
      return value == null ? Optional.empty() : Optional.of(parse.apply(jsonOf(value, 0)));
    } catch (IllegalArgumentException e) {
      error(key, key + ": " + e.getMessage());
      return Optional.empty();
    }
  }

  private static JsonNode jsonOf(Node node, int depth) {
    if (node instanceof ScalarNode scalar) {
      return scalar.isPlain() && NULLS.contains(scalar.getValue())
          ? Json.MAPPER.nullNode()
          : Json.MAPPER.getNodeFactory().stringNode(scalar.getValue());
    }
    if (depth < MOST_NESTING && node instanceof SequenceNode list) {
      ArrayNode items = Json.MAPPER.createArrayNode();
      list.getValue().forEach(item -> items.add(jsonOf(item, depth + 1)));
      return items;
    }
    if (depth < MOST_NESTING && node instanceof MappingNode mapping) {
      ObjectNode fields = Json.MAPPER.createObjectNode();
      for (NodeTuple entry : mapping.getValue()) {
        String key = entry.getKeyNode() instanceof ScalarNode scalar ? scalar.getValue() : "?";
        if (fields.replace(key, jsonOf(entry.getValueNode(), depth + 1)) != null) {
          throw new IllegalArgumentException("'" + key + "' is given twice");
        }
      }
      return fields;
    }
    throw new IllegalArgumentException("it is nested too deeply");
  }

  public boolean isEmptyList(String key) {
    return value(key) instanceof SequenceNode list && list.getValue().isEmpty();
  }

  /** A file that the key names, relative to this one, or null if it cannot be used. */
  public @Nullable Path file(String key) {
    return optional(key, name -> Optional.of(existing(name)), Optional.<Path>empty()).orElse(null);
  }

  public void require(String key) {
    if (!mentions(key)) {
      error(key, "'" + key + "' is missing");
    }
  }

  public void error(String key, String cause) {
    findings.error(file, lineOf(key), cause);
  }

  public void note(String key, String remark) {
    findings.note(file, lineOf(key), remark);
  }

  private Path existing(String name) {
    if (findings.confined && !YamlSection.isPlainName(name)) {
      throw new IllegalArgumentException("it must name one of the files that were sent");
    }
    Path named = file.resolveSibling(name);
    if (!Files.isRegularFile(named)) {
      throw new IllegalArgumentException(
          "there is no file " + named + " (paths are relative to the mission file)");
    }
    return named;
  }

  private List<Node> items(String key) {
    require(key);
    Node value = value(key);
    if (value instanceof SequenceNode list) {
      return list.getValue();
    }
    if (value != null) {
      error(key, key + ": expected a list, in [square, brackets] or with a dash before each item");
    }
    return List.of();
  }

  private <T> Optional<T> scalar(String key, Node node, Function<String, T> parse) {
    String cause = "expected a single value";
    if (node instanceof ScalarNode scalar) {
      try {
        return Optional.of(parse.apply(scalar.getValue()));
      } catch (IllegalArgumentException e) {
        cause = String.valueOf(e.getMessage());
      }
    }
    findings.error(file, lineOf(node.getStartMark()), key + ": " + cause);
    return Optional.empty();
  }

  private @Nullable Node value(String key) {
    NodeTuple entry = entries.get(key);
    Node value = entry == null ? null : entry.getValueNode();
    boolean empty =
        value instanceof ScalarNode scalar && scalar.isPlain() && NULLS.contains(scalar.getValue());
    return empty ? null : value;
  }

  private long lineOf(String key) {
    NodeTuple entry = entries.get(key);
    return entry == null ? line : lineOf(entry.getKeyNode().getStartMark());
  }

  private static long lineOf(Optional<Mark> mark) {
    return mark.map(at -> at.getLine() + 1L).orElse(0L);
  }

  public static boolean isPlainName(String name) {
    return name.matches(PLAIN_NAME);
  }
}
