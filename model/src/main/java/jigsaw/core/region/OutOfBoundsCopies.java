package jigsaw.core.region;

import java.util.Map;
import java.util.Set;
import jigsaw.core.change.MissionItem;

/**
 * The copies of another region's places that a slice has only for its out-of-bounds agents' sake.
 *
 * @param visitedMs by place, from when one is wanted now
 * @param leased the places that no bound gives it
 * @param untilMs when those end. Their owner fences the slice in its orders until then
 */
public record OutOfBoundsCopies(
    Map<MissionItem, Long> visitedMs, Set<MissionItem> leased, long untilMs) {
  public static final OutOfBoundsCopies NONE = new OutOfBoundsCopies(Map.of(), Set.of(), 0);
}
