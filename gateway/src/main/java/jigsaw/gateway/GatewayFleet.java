package jigsaw.gateway;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.GroupListener;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.mission.Member;
import jigsaw.client.ClusterFolder;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.InputException;
import jigsaw.gateway.SpoolIndex.Log;
import jigsaw.host.Dialer;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.net.link.TlsDialer;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;

/**
 * The gateway's agents. A spool holds a fixed list of logs, so the robots that the roster gives the
 * gateway later form further groups, each with a spool of its own. Its methods block, and only one
 * thread may call them.
 */
final class GatewayFleet {
  /** Storing a spool takes several copies of what it holds, so that gets this part of the heap. */
  private static final int HEAP_PARTS = 8;

  private static final long LEAST_SPOOL_BYTES = 64 << 10;

  /**
   * For a log that is no longer this gateway's. It never connects, and so signs nothing that
   * counts.
   */
  private static final Dialer NO_RADIO = (_, _, _, _) -> () -> {};

  /** What the groups run on. */
  record Machine(Host host, Loop loop, RobotClock clock, GroupListener listener) {}

  /** A robot that the gateway serves, with the key that it holds for it. */
  record Enrolled(ServedRobot robot, SigningKey key, ClusterFolder home, int row) {
    Enrolled newer(Enrolled other) {
      return other.row > row ? other : this;
    }
  }

  private final String name;
  private final Path spool;
  private final ClusterFolder folder;
  private final Machine machine;
  private final ServedRobot.Shared shared;
  private final SpoolIndex index;
  private final List<AgentGroup> groups = new ArrayList<>();
  private final Map<Log, Enrolled> opened = new HashMap<>();

  GatewayFleet(
      String name, Path spool, ClusterFolder folder, Machine machine, ServedRobot.Shared shared) {
    this.name = name;
    this.spool = spool;
    this.folder = folder;
    this.machine = machine;
    this.shared = shared;
    try {
      index = new SpoolIndex(machine.host().disk("."));
    } catch (MalformedException e) {
      throw damaged(e);
    }
  }

  /**
   * The rows of the mission's own robots that this gateway serves, or has served until their end.
   */
  static IntStream rowsOf(String gateway, Mission mission) {
    Set<Integer> replaced = new HashSet<>();
    mission.history().services().values().forEach(later -> replaced.add(later.earlierLog()));
    return IntStream.range(0, mission.agents().size())
        .filter(agent -> Unicode.same(mission.agents().get(agent).gateway(), gateway))
        .filter(agent -> !mission.isGuest(agent) && !replaced.contains(agent));
  }

  List<AgentGroup> groups() {
    return List.copyOf(groups);
  }

  /**
   * Opens the spools that are not open yet, and makes one for the robots that have none.
   *
   * @param advice hears what only a restart can follow
   * @return the robots that the roster now gives the gateway, by their composed names
   */
  Map<String, Enrolled> follow(Consumer<String> advice) {
    Map<Log, AgentSpec> wanted = new LinkedHashMap<>();
    for (ClusterFolder part : folder.parts()) {
      Mission mission = part.latestMission();
      rowsOf(name, mission)
          .forEach(row -> wanted.put(Log.of(mission, row), mission.agents().get(row)));
    }
    // A region can get nodes of its own, so a group never spans two of the roster's.
    Map<String, List<Log>> fresh = new LinkedHashMap<>();
    wanted.forEach(
        (log, row) -> {
          if (!index.holds(log)) {
            fresh.computeIfAbsent(row.region(), _ -> new ArrayList<>()).add(log);
          }
        });
    // A key that is missing must not leave an entry that no later start could open.
    folder.agentSecrets(fresh.values().stream().flatMap(List::stream).map(wanted::get).toList());
    fresh.forEach(index::add);
    while (groups.size() < index.groups().size()) {
      groups.add(open(groups.size(), settings(wanted.size())));
    }
    Map<String, Enrolled> served = new HashMap<>();
    wanted.forEach(
        (log, row) -> {
          Enrolled enrolled = opened.get(log);
          if (enrolled != null) {
            served.put(Unicode.composed(log.robot()), enrolled);
          }
          if (enrolled == null || !enrolled.key().publicBase64().equals(row.key())) {
            advice.accept(log.robot() + " has another key or gateway now. Restart the gateway.");
          }
        });
    return served;
  }

  private static AgentSettings settings(int robots) {
    long shareBytes = Runtime.getRuntime().maxMemory() / HEAP_PARTS / Math.max(1, robots);
    return new AgentSettings(
        Math.clamp(shareBytes, LEAST_SPOOL_BYTES, AgentSettings.DEFAULT.spoolBytes()),
        AgentSettings.DEFAULT.silenceMs());
  }

  private AgentGroup open(int number, AgentSettings settings) {
    SpoolIndex.Group entry = index.groups().get(number);
    ClusterFolder home = folder.region(entry.region());
    Mission mission = home.latestMission();
    Placement placement = home.latestPlacement();
    Roster roster = new Roster(mission);
    List<Integer> rows = entry.logs().stream().map(log -> rowOf(log, mission, roster)).toList();
    Map<Integer, SigningKey> keys = keysOf(rowsOf(name, mission).boxed().toList(), mission, home);
    TlsDialer dialer = new TlsDialer(home.trust(), placement.nodes());
    SigningKey none = new SigningKey(new byte[SigningKey.SEED_BYTES]);
    List<Member> members =
        rows.stream()
            .map(
                row ->
                    new Member(
                        row,
                        keys.getOrDefault(row, none),
                        keys.containsKey(row) ? dialer : NO_RADIO))
            .toList();
    AgentGroup.Setup setup =
        new AgentGroup.Setup(
            new Rulebook(mission),
            placement,
            settings,
            machine.clock()::nowMs,
            Mission.NO_END,
            home.partner().orElse(null));
    AgentGroup group;
    try {
      group =
          new AgentGroup(
              machine.host(),
              machine.loop(),
              "group-" + number,
              setup,
              members,
              machine.listener(),
              machine.clock());
    } catch (MalformedException e) {
      throw damaged(e);
    }
    for (int i = 0; i < rows.size(); i++) {
      Log log = entry.logs().get(i);
      SigningKey key = keys.get(rows.get(i));
      if (key != null) {
        ServedRobot robot = new ServedRobot(log.robot(), group, group.agents().get(i), shared);
        opened.put(log, new Enrolled(robot, key, home, rows.get(i)));
      }
    }
    return group;
  }

  private static Map<Integer, SigningKey> keysOf(
      List<Integer> rows, Mission mission, ClusterFolder home) {
    List<String> secrets = home.agentSecrets(rows.stream().map(mission.agents()::get).toList());
    Map<Integer, SigningKey> keys = new HashMap<>();
    for (int i = 0; i < rows.size(); i++) {
      keys.put(rows.get(i), SigningKey.fromBase64(secrets.get(i)));
    }
    return keys;
  }

  private int rowOf(Log log, Mission mission, Roster roster) {
    int row = roster.agentNamed(log.robot());
    while (row >= 0 && mission.logNumber(row) > log.number()) {
      row = mission.service(row).earlierLog();
    }
    if (row < 0 || mission.logNumber(row) != log.number()) {
      throw new InputException(
          spool.toString(),
          0,
          "it has a log of %s that %s does not know. Is that another cluster's folder, or an old copy?"
              .formatted(log.robot(), folder.path()));
    }
    return row;
  }

  private InputException damaged(MalformedException cause) {
    return new InputException(
        spool.toString(),
        0,
        "%s. If this spool is lost, give 'jigsaw gateway reenrol %s', and start with an empty one"
            .formatted(cause.getMessage(), name));
  }
}
