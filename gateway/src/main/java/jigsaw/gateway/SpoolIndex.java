package jigsaw.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.host.Disk;

/**
 * Says which logs each of a gateway's spools holds. An entry is durable before its spool is made,
 * so no log can begin twice. Each spool names its logs too, and refuses an entry that is wrong.
 */
final class SpoolIndex {
  private static final String FILE = "groups";
  private static final int VERSION = 1;

  /** One of a robot's logs. The number rises each time that the robot is enrolled again. */
  record Log(String robot, int number) {
    static Log of(Mission mission, int row) {
      return new Log(mission.agents().get(row).name(), mission.logNumber(row));
    }
  }

  /** The logs of one spool, all of one region of the roster. */
  record Group(String region, List<Log> logs) {}

  private final Disk disk;
  private final List<Group> groups = new ArrayList<>();
  private final Set<Log> logs = new HashSet<>();

  /** Throws MalformedException if its file is damaged. */
  SpoolIndex(Disk disk) {
    this.disk = disk;
    byte[] file = disk.readAll(FILE);
    if (file != null) {
      ByteReader in = new ByteReader(file);
      in.version(VERSION, "the gateway's list of spools");
      in.list(from -> new Group(from.text(), from.list(log -> new Log(log.text(), log.index()))))
          .forEach(this::note);
    }
  }

  List<Group> groups() {
    return Collections.unmodifiableList(groups);
  }

  boolean holds(Log log) {
    return logs.contains(log);
  }

  /** Durable on return. */
  void add(String region, List<Log> fresh) {
    note(new Group(region, List.copyOf(fresh)));
    ByteWriter out = new ByteWriter().u8(VERSION);
    out.list(
        groups,
        (group, to) ->
            to.text(group.region)
                .list(group.logs, (log, into) -> into.text(log.robot).varint(log.number)));
    disk.replace(FILE, out.toBytes());
  }

  private void note(Group group) {
    groups.add(group);
    logs.addAll(group.logs);
  }
}
