package jigsaw.cli.mission;

import java.util.concurrent.Callable;
import jigsaw.cli.io.ClusterOption;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterClient;
import jigsaw.operator.proof.Verifier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "fingerprint",
    description = "Prints the fingerprint that proofs made now rest on, for 'verify'.")
final class MissionFingerprintCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() {
    ClusterClient client = ClusterClient.connect(cluster.folder()).requireConfirmed();
    try (Output out = new Output()) {
      out.data(Verifier.fingerprint(client.mission(), client.allKeys()));
    }
    return 0;
  }
}
