package jigsaw.regions.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import jigsaw.client.ClusterFolder;
import jigsaw.control.placement.ShelvedSlices;
import jigsaw.control.region.RegionAwayException;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.local.Layout;
import jigsaw.local.NewFolders;
import jigsaw.net.FileDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SliceShelfTest implements FarCalls {
  @Test
  void aNodeThatIsCutOffFromItsFirstStartKnowsEveryRegionsPlaces(@TempDir Path temp) {
    SequencedMap<String, List<Layout.Machine>> machines = new LinkedHashMap<>();
    Borderland.REGIONS.forEach(
        region ->
            machines.put(region, Collections.nCopies(3, new Layout.Machine("127.0.0.1", "local"))));
    ClusterFolder cluster =
        NewFolders.ofCluster(
            temp.resolve("c"), Borderland.mission(), Layout.ofRegions(machines, 7400), 1);
    Path node = cluster.region("west").node(0).path();
    SliceShelf shelf =
        new SliceShelf(
            this, () -> new FileDisk(node.resolve(ShelvedSlices.FOLDER)), () -> Borderland.REGIONS);

    assertThat(shelf.look("far")).isFalse();
    assertThat(shelf.lastKnown("far").map(KnownSlice::mission).stream())
        .flatMap(Mission::rules)
        .flatMap(RuleSpec::places)
        .map(PlaceSpec::name)
        .containsExactly("far", "far", "far");
  }

  @Override
  public CompletableFuture<byte[]> call(String region, byte[] request) {
    return CompletableFuture.failedFuture(new RegionAwayException(region, "it is cut off"));
  }

  @Override
  public void serve(Function<byte[], CompletableFuture<byte[]>> service) {}
}
