package jigsaw.evidence.query;

import java.util.List;
import java.util.stream.Stream;

/**
 * Which of a node's replicas held, when it was checked, all that had been acknowledged before.
 *
 * @param upToDate the squads whose replicas did
 * @param lacks why the node's other copies did not, for a person; empty if all did
 */
public record CopyCheck(List<Integer> upToDate, List<String> lacks) {
  public static final CopyCheck NOTHING_HELD = new CopyCheck(List.of(), List.of());

  public static CopyCheck lacking(String what) {
    return new CopyCheck(List.of(), List.of(what));
  }

  public CopyCheck plus(CopyCheck other) {
    return new CopyCheck(
        Stream.concat(upToDate.stream(), other.upToDate.stream()).toList(),
        Stream.concat(lacks.stream(), other.lacks.stream()).distinct().toList());
  }
}
