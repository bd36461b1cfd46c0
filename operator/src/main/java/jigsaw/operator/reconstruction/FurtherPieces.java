package jigsaw.operator.reconstruction;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.files.text.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A window's verdict names one proof, however often its rule was broken in it. So each region also
 * picks all that counted in an incident's broken windows out of the logs that it reads for tracks.
 */
public final class FurtherPieces {
  private record Piece(String agent, Event event) {
    String type() {
      return event.type() == EventType.OTHER ? event.label() : Json.word(event.type());
    }
  }

  private final Rulebook rulebook;
  private final List<Rule> rules;
  private final String place;
  private final RangeSet times;
  private final List<Piece> pieces = new ArrayList<>();
  private final Set<String> cut = new LinkedHashSet<>();

  /** The request is what {@link #request} gave. An empty one asks for nothing. */
  public FurtherPieces(Rulebook rulebook, JsonNode request) {
    this.rulebook = rulebook;
    String name = request.path("rule").asString("");
    rules = rulebook.rules().stream().filter(rule -> rule.spec().name().equals(name)).toList();
    place = request.path("place").asString("");
    times = rangesIn(request.path("times"));
  }

  /** By names, since each region numbers its own rules and places. */
  static ObjectNode request(String rule, String place, RangeSet times) {
    return Json.MAPPER
        .createObjectNode()
        .put("rule", rule)
        .put("place", place)
        .set("times", toJson(times));
  }

  static ArrayNode toJson(RangeSet ranges) {
    ArrayNode pairs = Json.MAPPER.createArrayNode();
    for (int i = 0; i < ranges.rangeCount(); i++) {
      pairs.addArray().add(ranges.first(i)).add(ranges.last(i));
    }
    return pairs;
  }

  static RangeSet rangesIn(JsonNode pairs) {
    RangeSet ranges = new RangeSet();
    pairs.forEach(pair -> ranges.add(pair.path(0).asLong(), pair.path(1).asLong()));
    return ranges;
  }

  /** Reads an agent's log on its way to the sink. Of a stay it keeps only the first event. */
  PeriodReader.Sink before(PeriodReader.Sink sink, int agent) {
    return new PeriodReader.Sink() {
      private boolean stays;

      @Override
      public boolean accept(Event stored) {
        Event event = LateRecord.unwrapped(stored);
        Rule counting =
            rules.stream().filter(rule -> counts(rule, agent, event)).findAny().orElse(null);
        if (counting != null && !stays) {
          keep(new Piece(rulebook.mission().agents().get(agent).name(), event));
        }
        stays =
            counting != null
                && counting.filter().lastsThroughMs(event, Long.MAX_VALUE) > event.timeMs();
        return sink.accept(stored);
      }

      @Override
      public void expired(long firstSeq, long lastSeq) {
        sink.expired(firstSeq, lastSeq);
      }
    };
  }

  void addTo(TimedFeatures part) {
    pieces.forEach(
        piece -> part.addPiece(piece.agent, piece.event, piece.type()).put("further", true));
    part.omit(TimedFeatures.Why.CUT, Reconstruction.NO_ROOM_FOR_PIECES, cut);
  }

  private boolean counts(Rule rule, int agent, Event event) {
    return times.contains(event.timeMs())
        && Arrays.stream(rule.filter().placesOf(agent, event))
            .anyMatch(
                at ->
                    rule.spec().places().get(at).name().equals(place)
                        && event.timeMs() < rule.span(at).toMs()
                        && rule.lastAffectedMs(event.timeMs()) >= rule.span(at).fromMs());
  }

  private void keep(Piece piece) {
    if (pieces.size() < ScenePieces.MOST_PIECES) {
      pieces.add(piece);
    } else {
      cut.add(piece.agent);
    }
  }
}
