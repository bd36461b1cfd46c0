package jigsaw.operator.incident;

import java.util.Optional;
import jigsaw.core.spec.AgentSpec;

/**
 * A gateway's robots fall silent together, whatever their squads. So in the incidents about missing
 * evidence, a gateway takes the place of their squads, under a name of this form.
 */
final class GatewayParty {
  private static final String PREFIX = "gateway:";

  private GatewayParty() {}

  /** The name under which that robot's missing evidence is gathered. */
  static String of(AgentSpec row) {
    return row.hasGateway() ? PREFIX + row.gateway() : row.squad();
  }

  static Optional<String> gatewayOf(String party) {
    return party.startsWith(PREFIX)
        ? Optional.of(party.substring(PREFIX.length()))
        : Optional.empty();
  }
}
