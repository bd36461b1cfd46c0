package jigsaw.cli.agent;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import jigsaw.agent.RobotAgent;
import jigsaw.cli.io.Output;
import jigsaw.client.AgentKeyFiles;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.HomeFinder;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;
import org.jspecify.annotations.Nullable;

/** Finds who a robot is in its cluster's folder. */
record LocalEnrolment(String name, @Nullable Path keyFile, @Nullable InetSocketAddress relay) {
  RobotAgent.Enrolment from(ClusterFolder folder) throws IOException {
    return briefed(enrolment(folder));
  }

  /** The robot must not wait for the cluster, so that is asked only if the folder cannot do. */
  private RobotAgent.Enrolment enrolment(ClusterFolder folder) throws IOException {
    Mission known = folder.latestMission();
    int index = new Roster(known).agentNamed(name);
    if (index >= 0 && known.service(index).leavesMs() == Mission.NO_END) {
      RobotAgent.Enrolment local = enrolment(folder, Optional.empty());
      if (known.agents().get(index).key().equals(local.key().publicBase64())) {
        return local;
      }
    }
    return enrolment(folder, answeringCluster(folder));
  }

  private RobotAgent.Enrolment enrolment(ClusterFolder folder, Optional<ClusterClient> client)
      throws IOException {
    Mission mission =
        client
            .map(known -> known.keys().withNewestKeys(known.mission()))
            .orElseGet(folder::latestMission);
    Placement placement = client.map(ClusterClient::placement).orElseGet(folder::latestPlacement);
    AgentSpec agent = spec(mission);
    String secret =
        keyFile != null
            ? AgentKeyFiles.secretIn(keyFile, agent)
            : folder
                .agentKeys()
                .lastGiven(agent.name())
                .filter(_ -> client.isEmpty())
                .orElseGet(() -> folder.agentSecrets(List.of(agent)).getFirst());
    try {
      return new RobotAgent.Enrolment(
          mission,
          placement,
          folder.trust(),
          agent.name(),
          SigningKey.fromBase64(secret),
          relay,
          folder.partner().orElse(null));
    } catch (IllegalArgumentException | MalformedException e) {
      throw new InputException(name, 0, "its private key cannot be read: " + e.getMessage());
    }
  }

  /** A robot may start out of range, and usually has no token with which to ask for changes. */
  private Optional<ClusterClient> answeringCluster(ClusterFolder folder) {
    try {
      // Its region may have got nodes of its own since the folder was written.
      ClusterClient first = ClusterClient.connect(folder);
      return Optional.of(
          folder.regions().isEmpty()
              ? first
              : ClusterClient.connect(HomeFinder.ofAgentLikelyIn(folder, name)));
    } catch (UnreachableException | RefusedException | InputException _) {
      System.err.println(Output.printable("Using the mission as " + folder.path() + " holds it."));
      return Optional.empty();
    }
  }

  private RobotAgent.Enrolment briefed(RobotAgent.Enrolment whole) {
    try {
      return whole.briefed();
    } catch (IllegalArgumentException e) {
      throw new InputException(name, 0, String.valueOf(e.getMessage()));
    }
  }

  private AgentSpec spec(Mission mission) {
    int agent = new Roster(mission).agentNamed(name);
    if (agent < 0) {
      throw new InputException(
          "the roster",
          0,
          Spelling.unknown("agent", name, mission.agents().stream().map(AgentSpec::name).toList()));
    }
    return mission.agents().get(agent);
  }
}
