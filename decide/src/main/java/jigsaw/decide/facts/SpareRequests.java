package jigsaw.decide.facts;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.EventRequest;
import jigsaw.core.rule.PlaceState;
import org.jspecify.annotations.Nullable;

/**
 * For windows that wait for guests' events while their totals are in the archive: the lookbacks
 * that would prove them without some region, which may be cut off.
 */
final class SpareRequests {
  private final NavigableMap<Long, List<EventRequest>> byWindow = new TreeMap<>();

  /** The state must have the window's totals. {@code guests} are squads, by their home. */
  void note(long window, PlaceState state, Collection<List<Integer>> guests) {
    byWindow.put(
        window,
        Stream.concat(Stream.of(guests.stream().flatMap(List::stream).toList()), guests.stream())
            .distinct()
            .flatMap(squads -> Stream.ofNullable(state.requestWithout(window, squads)))
            .distinct()
            .toList());
  }

  @Nullable EventRequest without(long window, List<Integer> squads) {
    return byWindow.getOrDefault(window, List.of()).stream()
        .filter(spare -> Collections.disjoint(spare.squads(), squads))
        .findFirst()
        .orElse(null);
  }

  void retain(Set<Long> windows) {
    byWindow.keySet().retainAll(windows);
  }

  void write(ByteWriter out) {
    out.list(byWindow.values().stream().flatMap(List::stream).toList(), EventRequest::write);
  }

  void restore(ByteReader in) {
    byWindow.putAll(
        in.list(EventRequest::read).stream().collect(Collectors.groupingBy(EventRequest::window)));
  }
}
