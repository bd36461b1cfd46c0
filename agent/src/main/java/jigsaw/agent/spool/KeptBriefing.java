package jigsaw.agent.spool;

import java.io.UncheckedIOException;
import java.util.Optional;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.change.MissionUpdate;
import jigsaw.core.scope.BriefingUpdate.Known;
import jigsaw.core.spec.Mission;
import jigsaw.host.Disk;

/**
 * The mission as a robot has last heard it, which its next run begins with. A file that cannot be
 * read counts as none, since the cluster tells it again.
 */
public final class KeptBriefing {
  private static final String FILE = "briefing";
  private static final int FORMAT = 1;

  private final Disk disk;
  private final Known enrolled;

  KeptBriefing(Disk disk, Known enrolled) {
    this.disk = disk;
    this.enrolled = enrolled;
  }

  /** Nothing if the enrolment is the later word. It blocks. */
  public Optional<Known> read() {
    Mission first = enrolled.mission();
    try {
      byte[] file = disk.readAll(FILE);
      for (ByteReader in : Blocks.read(FILE, file == null ? new byte[0] : file)) {
        in.version(FORMAT, "the agent's briefing");
        // After a restore the cluster may have fewer changes than the enrolment.
        boolean heardSince = in.index() == first.changeNumber();
        Known kept = new Known(MissionUpdate.inflated(in.blob()), in.index());
        if (logOf(kept).equals(logOf(enrolled))
            && (heardSince || kept.mission().changeNumber() > first.changeNumber())
            && !first.service(enrolled.agent()).leaves()) {
          return Optional.of(kept);
        }
      }
    } catch (UncheckedIOException | MalformedException _) {
      // Until the cluster is heard, the spool's KnownRow still says what is in doubt.
    }
    return Optional.empty();
  }

  /** It blocks. */
  public void write(Known latest) {
    ByteWriter out = new ByteWriter().u8(FORMAT).varint(enrolled.mission().changeNumber());
    out.blob(MissionUpdate.deflated(latest.mission())).varint(latest.agent());
    try {
      disk.replace(FILE, Blocks.frame(out.toBytes()).array());
    } catch (UncheckedIOException _) {
      // The spool shares this disk and reports it.
    }
  }

  private record Log(String mission, long startsMs, String agent, long joinsMs) {}

  private static Log logOf(Known known) {
    Mission mission = known.mission();
    String name = mission.agents().get(known.agent()).name();
    return new Log(mission.name(), mission.startsMs(), name, mission.joinsMs(known.agent()));
  }
}
