package jigsaw.core.filter;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.EventFields;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;

/**
 * Each event of one type, whose fields are as the rule says, is a piece for the zones that hold it.
 */
public final class ActionFilter extends Filter {
  /** In place of a field, it has each piece add 1. */
  public static final String EVENTS = "events";

  /** A missing amount could be any. */
  private static final long UNBOUNDED = Long.MAX_VALUE;

  private static final long MISSING = -1;

  private final String action;
  private final EventType type;
  private final Map<String, WantedValue> where = new HashMap<>();
  private final String sum;
  private final Set<String> asked;
  private final boolean everyAgent;

  /** {@code sum} names the field that gives a piece's amount. */
  public ActionFilter(
      Mission mission,
      Places zones,
      RuleSpec.Scope scope,
      String action,
      Map<String, String> where,
      String sum) {
    super(mission, zones);
    this.action = action;
    where.forEach((field, value) -> this.where.put(field, new WantedValue(value)));
    this.sum = sum;
    type =
        switch (action) {
          case "emit" -> EventType.EMIT;
          case "collect" -> EventType.COLLECT;
          default -> EventType.OTHER;
        };
    // Even the type can be spelt so that the log cannot tell.
    asked =
        Stream.concat(Stream.of("type", sum), where.keySet().stream()).collect(Collectors.toSet());
    everyAgent = scope == RuleSpec.Scope.FLEET;
  }

  @Override
  public Concerns reads() {
    return switch (type) {
      case EMIT -> Concerns.EMIT;
      case COLLECT -> Concerns.COLLECT;
      default -> Concerns.action(action);
    };
  }

  @Override
  public boolean concerns(AgentSpec agent) {
    return everyAgent || mostInAWindow(agent) > 0;
  }

  @Override
  public long mostInAWindow(AgentSpec agent) {
    if (type == EventType.EMIT && sum.equals("amount")) {
      return agent.maxEmit();
    }
    return type == EventType.COLLECT && agent.kinds().isEmpty() ? 0 : UNBOUNDED;
  }

  @Override
  public boolean isHiddenBy(Concerns blind, AgentSpec agent) {
    return concerns(agent)
        && switch (type) {
          case EMIT -> blind.emissions();
          case COLLECT ->
              blind.includes(Concerns.COLLECT)
                  || blind.kinds().stream().anyMatch(kind -> mayBeWanted("kind", kind));
          // An agent that has not heard of the rule says "every action" by the two that are built
          // in.
          default -> blind.includes(reads()) || blind.includes(Concerns.BUILT_IN_ACTIONS);
        };
  }

  @Override
  public Set<String> fields() {
    return asked;
  }

  @Override
  public boolean takes(EventView event) {
    if (event.type() != type
        || (type == EventType.OTHER
            && !Unicode.composed(action)
                .equalsIgnoreCase(Unicode.composed(event.label()).strip()))) {
      return false;
    }
    Map<String, String> fields = fieldsOf(event);
    return amountIn(fields) != 0
        && fields.entrySet().stream()
            .allMatch(field -> mayBeWanted(field.getKey(), field.getValue()));
  }

  private boolean mayBeWanted(String field, String value) {
    WantedValue wanted = where.get(field);
    return wanted == null || wanted.mayBe(value);
  }

  @Override
  public long amountOf(EventView piece) {
    long amount = amountIn(fieldsOf(piece));
    return amount == MISSING ? UNBOUNDED : amount;
  }

  @Override
  public int[] placesOf(int agent, EventView event) {
    int[] zones = super.placesOf(agent, event);
    return zones.length == 0 || isCertain(event) ? zones : Places.NONE;
  }

  @Override
  public int[] placesBeside(int agent, EventView event, int[] shown) {
    int[] beside = super.placesBeside(agent, event, shown);
    int[] uncertain = shown.length > 0 ? Places.NONE : super.placesOf(agent, event);
    return uncertain.length == 0
        ? beside
        : IntStream.concat(Arrays.stream(uncertain), Arrays.stream(beside)).toArray();
  }

  @Override
  public String describeMiss(String distance) {
    return "acted " + distance + " outside the zone";
  }

  /** Whether the log shows that an event which it takes is one that the rule means. */
  public boolean isCertain(EventView piece) {
    Map<String, String> fields = fieldsOf(piece);
    return (type != EventType.OTHER || Unicode.same(action, piece.label()))
        && amountIn(fields) != MISSING
        && where.entrySet().stream()
            .allMatch(
                wanted -> {
                  String given = fields.get(wanted.getKey());
                  return given != null && wanted.getValue().is(given);
                });
  }

  /** With those for which an event has places of its own. */
  private Map<String, String> fieldsOf(EventView event) {
    Map<String, String> fields = new HashMap<>(event.fields());
    if (type == EventType.EMIT) {
      fields.put("amount", Long.toString(event.value()));
    } else if (type == EventType.COLLECT) {
      fields.put("kind", event.label());
    }
    if (!event.site().isEmpty()) {
      fields.put("site", event.site());
    }
    return fields;
  }

  /** Anything but a whole number from 0 up is as good as missing. */
  private long amountIn(Map<String, String> fields) {
    BigDecimal number = sum.equals(EVENTS) ? BigDecimal.ONE : EventFields.numberOf(fields.get(sum));
    try {
      return number == null || number.signum() < 0 ? MISSING : number.longValueExact();
    } catch (ArithmeticException e) {
      return MISSING;
    }
  }
}
