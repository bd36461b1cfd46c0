package jigsaw.mission.shard;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.MissionCodec;
import jigsaw.wire.Placement;

/**
 * One revision of the control group's configuration, as the mission tier needs it.
 *
 * @param placement says which shard has each of the mission's places
 */
public record Edition(long revision, Rulebook rules, Placement placement) {
  /**
   * Writes it for a reader that has the earlier one, and so without the mission if that is alike.
   */
  void writeAfter(Edition earlier, ByteWriter out) {
    out.varint(revision).varint(rules.mission().edition());
    boolean amended = rules.mission().edition() != earlier.rules.mission().edition();
    out.blob(amended ? MissionCodec.encode(rules.mission()) : new byte[0]);
    if (amended) {
      placement.write(out);
    }
  }

  /** Reads one that follows this. {@code known} spares compiling a mission twice. */
  Edition readNext(ByteReader in, Edition known) {
    long nextRevision = in.varint();
    int edition = in.index();
    byte[] mission = in.blob();
    if (mission.length == 0) {
      return new Edition(nextRevision, rules, placement);
    }
    boolean compiled = edition == known.rules.mission().edition();
    return new Edition(
        nextRevision,
        compiled ? known.rules : new Rulebook(MissionCodec.decode(mission)),
        Placement.read(in));
  }
}
