package jigsaw.core.region;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import jigsaw.core.text.Unicode;

/**
 * A region as the roster names it. Rights go by these. A home, which is a group of nodes, is named
 * after one of them and may serve others, so a home's name must never be turned into one.
 */
public record RosterRegion(String name) {
  public RosterRegion {
    name = Unicode.composed(name);
  }

  public static Set<RosterRegion> named(Collection<String> names) {
    return names.stream().map(RosterRegion::new).collect(Collectors.toUnmodifiableSet());
  }
}
