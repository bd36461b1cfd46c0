import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.RobotAgent;
import jigsaw.client.ClusterFolder;
import jigsaw.core.spec.Roster;
import jigsaw.wire.keys.SigningKey;

/** Embeds the agent library. Usage: java -cp 'lib/*' Robot.java CLUSTER_DIR d-2 SPOOL_DIR */
class Robot {
  public static void main(String[] args) throws Exception {
    var cluster = ClusterFolder.open(Path.of(args[0]));
    var mission = cluster.latestMission();
    var self = mission.agents().get(new Roster(mission).agentNamed(args[1]));
    var key = SigningKey.fromBase64(cluster.agentSecrets(List.of(self)).getFirst());
    var enrolment =
        new RobotAgent.Enrolment(
            mission, cluster.latestPlacement(), cluster.trust(), self.name(), key);

    try (var agent =
        new RobotAgent(
            enrolment,
            Path.of(args[2]),
            AgentSettings.DEFAULT,
            trouble -> System.err.println(trouble.message()))) {
      agent.position(53.992, -1.542);
      agent.collect(53.992, -1.542, "radio_metadata", "substation");
      // With this and a clean stop, the time until its next run is not in doubt.
      agent.off(53.992, -1.542);
      if (!agent.awaitAcknowledged(Duration.ofSeconds(30))) {
        throw new IllegalStateException("not acknowledged yet; the spool keeps it");
      }
    }
  }
}
