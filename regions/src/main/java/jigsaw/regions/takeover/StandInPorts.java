package jigsaw.regions.takeover;

import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.regions.mirror.Partners;
import jigsaw.wire.Placement;

/** Where on its host's machine a stand-in may listen. */
final class StandInPorts {
  private static final int PER_NODE = 3;
  private static final int TRIED = 60;
  private static final int LAST = 65_535;

  private StandInPorts() {}

  /**
   * The first of each three to try: from the base port, or if that is 0, after the machine's nodes.
   */
  static IntStream on(String machine, Configuration known, int basePort) {
    int first =
        basePort > 0
            ? basePort
            : 1
                + Partners.regionMapOf(known).regions().stream()
                    .flatMap(Partners::inService)
                    .filter(node -> node.host().equals(machine))
                    .mapToInt(Placement.Node::httpPort)
                    .max()
                    .orElse(LAST);
    return IntStream.iterate(
        first, port -> port < Math.min(first + TRIED, LAST - 1), port -> port + PER_NODE);
  }

  static Placement.Node beside(Placement.Node host, String name, int port) {
    return new Placement.Node(name, host.site(), host.host(), port, port + 1, port + 2);
  }
}
