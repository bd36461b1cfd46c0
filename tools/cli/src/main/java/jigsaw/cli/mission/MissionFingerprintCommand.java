package jigsaw.cli.mission;

import java.util.concurrent.Callable;
import jigsaw.cli.io.ClusterOption;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.operator.proof.ProofTerms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "fingerprint",
    description = "Prints the fingerprint that proofs made now rest on, for 'verify'.")
final class MissionFingerprintCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() {
    ClusterFolder folder = cluster.folder();
    ClusterClient client = ClusterClient.connect(folder).requireConfirmed();
    try (Output out = new Output()) {
      out.data(ProofTerms.of(client, folder.trust().certificate()).fingerprint());
    }
    return 0;
  }
}
