"""A robot that embeds the Java library, and makes one call for each line that it reads."""

from rig import *

ROBOT = """
import java.nio.file.Path;
import java.util.List;
import jigsaw.agent.*;
import jigsaw.client.ClusterFolder;
import jigsaw.wire.keys.SigningKey;

class Robot {
  public static void main(String[] args) throws Exception {
    var cluster = ClusterFolder.open(Path.of(args[0]));
    var mission = cluster.latestMission();
    var self = mission.agents().getFirst();
    var key = SigningKey.fromBase64(cluster.agentSecrets(List.of(self)).getFirst());
    var enrolment = new RobotAgent.Enrolment(mission, cluster.latestPlacement(), cluster.trust(), self.name(), key);
    var agent = new RobotAgent(enrolment, Path.of(args[1]), AgentSettings.DEFAULT, t -> System.err.println(t.message()));
    double none = Double.parseDouble(args[2]);
    var in = new java.io.BufferedReader(new java.io.InputStreamReader(System.in));
    for (String line; (line = in.readLine()) != null; ) {
      try {
        long seq = line.contains("collect") ? agent.collect(none, none, "imagery", "site")
            : line.contains("off") ? agent.off(54, -1.5) : agent.position(54, -1.5);
        System.out.println("{\\"seq\\":" + seq + "}");
      } catch (RuntimeException e) {
        System.out.println("{\\"threw\\":\\"" + e + "\\"}");
      }
    }
  }
}
"""


def embed(rig, no_fix="0"):
    """Runs it with the nodes' own Java and jars."""
    words = Path(f"/proc/{rig.node_pids()[0]}/cmdline").read_text().split("\0")
    (rig.folder / "Robot.java").write_text(ROBOT)
    return rig.start(
        [
            words[0],
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            words[words.index("-cp") + 1],
            rig.folder / "Robot.java",
            rig.cluster,
            rig.folder / "spool",
            no_fix,
        ]
    )
