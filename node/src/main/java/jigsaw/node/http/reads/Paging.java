package jigsaw.node.http.reads;

import java.util.List;
import java.util.function.Function;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The part of a long list that a request asks for. */
public record Paging(int offset, int limit) {
  private static final int USUAL = 1000;
  public static final int LARGEST = 20_000;

  public static Paging of(Parameters parameters) {
    return of(parameters, USUAL);
  }

  public static Paging of(Parameters parameters, int usual) {
    int offset = parameters.parse("offset", Integer::parseInt, 0);
    int limit = parameters.parse("limit", Integer::parseInt, usual);
    if (offset < 0 || limit < 1 || limit > LARGEST) {
      throw ApiException.badRequest(
          "offset must not be negative, and limit must be from 1 to " + LARGEST);
    }
    return new Paging(offset, limit);
  }

  /** What each region must give, so that this page can be cut from all their lists. */
  Parameters ofEachRegion(Parameters parameters, boolean regional) {
    return parameters
        .with("offset", regional ? 0 : offset)
        .with("limit", regional ? Math.min(Integer.MAX_VALUE, (long) offset + limit) : limit);
  }

  /** Reads what {@link #ofEachRegion} wrote. */
  static Paging ofRegion(Parameters parameters) {
    return new Paging(
        parameters.parse("offset", Integer::parseInt, 0),
        parameters.parse("limit", Integer::parseInt, USUAL));
  }

  /** Adds that part to the document, with the total and the next offset. */
  public <T> ObjectNode put(
      List<T> all, Function<T, ? extends JsonNode> describe, String name, ObjectNode document) {
    document.putArray(name).addAll(all.stream().skip(offset).limit(limit).map(describe).toList());
    long next = (long) offset + limit;
    return document
        .put("total", all.size())
        .put("next_offset", next < all.size() ? Long.valueOf(next) : null);
  }
}
