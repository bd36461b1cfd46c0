package jigsaw.core.log;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import jigsaw.core.text.Typos;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * What an event may have meant that looks like an action and is not typed as one. Traces and the
 * agent library refuse it. Any other client's is stored, and the fold raises doubt for it.
 *
 * @param meant the built-in types that it looks like
 * @param kind its {@code kind} field, which tells of a collect if the mission knows it; or empty
 * @param untilMs its {@code until} field, or 0
 */
public record Lookalike(Set<EventType> meant, String kind, long untilMs) {
  /** A built-in type, the field that it needs, and the stems of words that people use for it. */
  private record Action(EventType type, String name, String field, Pattern words) {}

  private static final List<Action> ACTIONS =
      List.of(
          action(EventType.COLLECT, "kind", "collect|captur|photo|pictur|imag|scan|record"),
          action(EventType.EMIT, "amount", "emit|emis|transmi|broadcast|radio|send|^tx$"),
          action(EventType.BLIND, "until", "blind"),
          action(EventType.OFF, "until", "^off|off$"));

  static final List<String> FIELDS = List.of("kind", "site", "amount", "until", LateRecord.FIELD);
  private static final JsonFactory JSON = new JsonFactory();

  private static Action action(EventType type, String field, String stems) {
    return new Action(type, Typos.plain(type.name()), field, Pattern.compile(stems));
  }

  /** The built-in action for which people use this one word, as they do emission; or null. */
  public static @Nullable String actionCalled(String word) {
    return ACTIONS.stream()
        .filter(action -> action.type == EventType.COLLECT || action.type == EventType.EMIT)
        .filter(action -> action.words.matcher(word).lookingAt())
        .map(Action::name)
        .findFirst()
        .orElse(null);
  }

  /** Null for an event that is what its type says. */
  public static @Nullable Lookalike of(Event event) {
    if (event.type() == EventType.COLLECT || event.type() == EventType.EMIT) {
      return ofSecondAction(event);
    }
    boolean other = event.type() == EventType.OTHER;
    if (!other && event.type() != EventType.POSITION) {
      return null;
    }
    Set<EventType> meant = EnumSet.noneOf(EventType.class);
    // Only a client that encodes events itself can fill an action's own places.
    if (!event.site().isEmpty() || !(other || event.label().isEmpty())) {
      meant.add(EventType.COLLECT);
    }
    Map<String, String> fields = fieldsOf(event.extra());
    if (LateRecord.isNamedAsOne(event)
        && fields.containsKey(LateRecord.FIELD)
        && LateRecord.heldBy(event) == null) {
      meant.add(EventType.BLIND);
    }
    // Another type may explain such a field. A position does not.
    if (!other && fields.containsKey("site")) {
      meant.add(EventType.COLLECT);
    }
    if (!other && fields.containsKey("amount")) {
      meant.add(EventType.EMIT);
    }
    String plain = Typos.plain(event.label());
    for (Action action : other ? ACTIONS : List.<Action>of()) {
      boolean hasField =
          fields.containsKey(action.field)
              || (event.value() != 0 && action.type == EventType.BLIND);
      if (plain.equals(action.name) || (hasField && isAlike(event.label(), plain, action))) {
        meant.add(action.type);
      }
    }
    if (event.value() != 0 && !meant.contains(EventType.BLIND) && !meant.contains(EventType.OFF)) {
      meant.add(EventType.EMIT);
    }
    String kind = fields.getOrDefault("kind", "");
    long untilMs = Math.max(event.value(), timeOf(fields.getOrDefault("until", "")));
    return meant.isEmpty() && kind.isEmpty()
        ? null
        : new Lookalike(meant, kind, Math.min(untilMs, Event.MAX_TIME_MS));
  }

  /** An action counts as its type, and may also have been the other one. */
  private static @Nullable Lookalike ofSecondAction(Event action) {
    Map<String, String> fields = fieldsOf(action.extra());
    if (action.type() == EventType.COLLECT) {
      return action.value() != 0 || fields.containsKey("amount")
          ? new Lookalike(EnumSet.of(EventType.EMIT), "", 0)
          : null;
    }
    if (!action.site().isEmpty()) {
      return new Lookalike(EnumSet.of(EventType.COLLECT), "", 0);
    }
    String kind = action.label().isEmpty() ? fields.getOrDefault("kind", "") : action.label();
    return kind.isEmpty() ? null : new Lookalike(EnumSet.noneOf(EventType.class), kind, 0);
  }

  private static boolean isAlike(String type, String plain, Action action) {
    return plain.isEmpty()
        || action.words.matcher(plain).find()
        || Typos.edits(plain, action.name) <= type.length() / 3;
  }

  /** The text of each field that an action needs. Without a reading, any that the text names. */
  private static Map<String, String> fieldsOf(String json) {
    Map<String, String> fields = new HashMap<>();
    if (json.isEmpty()) {
      return fields;
    }
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        JsonToken value = parser.nextToken();
        if (value != JsonToken.VALUE_NULL && FIELDS.contains(name)) {
          fields.put(name, parser.getValueAsString(""));
        }
        parser.skipChildren();
      }
    } catch (JacksonException e) {
      FIELDS.stream().filter(json::contains).forEach(name -> fields.putIfAbsent(name, ""));
    }
    return fields;
  }

  private static long timeOf(String text) {
    try {
      return text.isEmpty()
          ? 0
          : text.contains(":")
              ? OffsetDateTime.parse(text).toInstant().toEpochMilli()
              : (long) Double.parseDouble(text);
    } catch (DateTimeException | ArithmeticException | NumberFormatException e) {
      return 0;
    }
  }

  /** The event as the blind that it looks like, or else as it is. */
  public static Event asBlind(Event event) {
    Lookalike lookalike = of(event);
    return lookalike != null && lookalike.isBlind() ? lookalike.blindFor(event) : event;
  }

  /** Whether it counts as a blind, which needs no more understanding than that. */
  public boolean isBlind() {
    return meant.contains(EventType.BLIND);
  }

  /** A blind that concerns everything, at least at the event's instant. */
  public Event blindFor(EventView event) {
    long timeMs = event.timeMs();
    return Event.blind(timeMs, event.latE7(), event.lonE7(), Math.max(timeMs + 1, untilMs))
        .stamped(event.seq(), timeMs);
  }

  /** What may have been done at its instant. Null for an off, which would only have promised. */
  public @Nullable Concerns actions() {
    Concerns collects =
        meant.contains(EventType.COLLECT)
            ? Concerns.COLLECT
            : kind.isEmpty() || kind.contains(" ") ? null : Concerns.collect(kind);
    if (!meant.contains(EventType.EMIT)) {
      return collects;
    }
    return collects == null ? Concerns.EMIT : collects.and(Concerns.EMIT);
  }
}
