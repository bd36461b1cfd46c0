package jigsaw.core.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.junit.jupiter.api.Test;

class DemandsTest {
  private static final long CELL = HotPlaces.key(2, 7);
  private static final long ZONE = HotPlaces.key(1, 3);
  private static final long COOLER_ZONE = HotPlaces.key(1, 4);

  @Test
  void aNodeThatKnowsNoDemandsReadsThePlacesWhoseAgentsAreHinted() {
    Demands demands =
        new Demands(
            Map.of(CELL, 1234L, ZONE, Demands.EVERY_PIECE, COOLER_ZONE, Demands.SQUADS_ONLY));
    ByteWriter out = new ByteWriter();
    demands.write(out);

    assertThat(Demands.read(new ByteReader(out.toBytes()))).isEqualTo(demands);
    assertThat(HotPlaces.read(new ByteReader(out.toBytes())).keys()).containsOnly(CELL, ZONE);
  }

  @Test
  void theHotPlacesOfSuchANodeDemandEveryPiece() {
    ByteWriter out = new ByteWriter();
    new HotPlaces(Set.of(CELL)).write(out);

    assertThat(Demands.read(new ByteReader(out.toBytes())).of(CELL)).isEqualTo(Demands.EVERY_PIECE);
  }
}
