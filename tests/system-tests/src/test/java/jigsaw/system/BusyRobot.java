package jigsaw.system;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.RobotAgent;
import jigsaw.client.ClusterFolder;
import jigsaw.wire.keys.SigningKey;

/** A robot that records without a pause until it is killed, and prints what is acknowledged. */
final class BusyRobot {
  private BusyRobot() {}

  static RobotAgent open(Path cluster, Path spool) throws IOException {
    ClusterFolder folder = ClusterFolder.open(cluster);
    SigningKey key = SigningKey.fromBase64(folder.agentSecrets().getFirst());
    String name = folder.mission().agents().getFirst().name();
    return new RobotAgent(
        new RobotAgent.Enrolment(folder.mission(), folder.placement(), folder.trust(), name, key),
        spool,
        AgentSettings.DEFAULT,
        trouble -> System.out.println(trouble.message()));
  }

  /** Takes the cluster's folder, the spool's, and the amount that tells this run's events apart. */
  static void main(String[] args) throws IOException, InterruptedException {
    RobotAgent robot = open(Path.of(args[0]), Path.of(args[1]));
    long amount = Long.parseLong(args[2]);
    long last = robot.emit(50, 10, amount);
    if (robot.awaitAcknowledged(Duration.ofSeconds(60))) {
      System.out.println(last);
    }
    while (true) {
      robot.emit(50, 10, amount);
    }
  }
}
