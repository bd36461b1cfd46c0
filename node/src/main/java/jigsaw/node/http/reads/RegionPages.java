package jigsaw.node.http.reads;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import jigsaw.files.text.Json;
import jigsaw.node.http.request.Gateway;
import jigsaw.node.http.request.Parameters;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.regions.merge.RegionPart;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One page of a list that is sorted by some kind, and within a kind by region. Each region first
 * counts its rows, and then gives only those on the page. So a page costs the same wherever it
 * lies.
 *
 * @param countsOf gives, from a region's part, how many rows it has of each kind, in their order
 */
public record RegionPages(
    Gateway gateway, String route, Function<ObjectNode, List<Long>> countsOf) {
  /** Each region's offset and limit, as JSON. */
  private static final String CUTS = "cuts";

  /** The rows that a region is asked for. */
  public static Paging ofRegion(Viewpoint view, Parameters parameters) {
    JsonNode own = Json.MAPPER.readTree(parameters.text(CUTS)).path(view.region());
    return new Paging(own.path(0).asInt(0), own.path(1).asInt(0));
  }

  /** The parts, which together have the rows of the page and no others. It blocks. */
  public List<RegionPart> parts(ReaderScope scope, Parameters parameters, Paging page) {
    ObjectNode cuts = Json.MAPPER.createObjectNode();
    SortedMap<String, List<Long>> counts = new TreeMap<>();
    if (scope.regions().size() == 1) {
      counts.put(scope.regions().getFirst(), List.of(2L * Integer.MAX_VALUE));
    } else {
      ask(scope, parameters, cuts)
          .forEach(part -> counts.put(part.region(), countsOf.apply(part.document())));
    }
    cut(counts, page)
        .forEach((region, own) -> cuts.putArray(region).add(own.offset()).add(own.limit()));
    return ask(scope, parameters, cuts);
  }

  static Map<String, Paging> cut(SortedMap<String, List<Long>> counts, Paging page) {
    Map<String, Paging> cuts = new TreeMap<>();
    long passed = 0;
    for (int kind = 0; kind < counts.firstEntry().getValue().size(); kind++) {
      for (Map.Entry<String, List<Long>> region : counts.entrySet()) {
        long count = region.getValue().get(kind);
        long before = Math.clamp(page.offset() - passed, 0, count);
        long through = Math.clamp((long) page.offset() + page.limit() - passed, 0, count);
        cuts.merge(
            region.getKey(),
            new Paging((int) before, (int) (through - before)),
            (one, next) -> new Paging(one.offset() + next.offset(), one.limit() + next.limit()));
        passed += count;
      }
    }
    return cuts;
  }

  private List<RegionPart> ask(ReaderScope scope, Parameters parameters, ObjectNode cuts) {
    return gateway.ask(scope, route, parameters.with(CUTS, cuts)).join().stream()
        .sorted(Comparator.comparing(RegionPart::region))
        .toList();
  }
}
