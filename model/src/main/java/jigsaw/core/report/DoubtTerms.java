package jigsaw.core.report;

import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Concerns;
import jigsaw.core.spec.Fix;
import org.jspecify.annotations.Nullable;

/**
 * How much a {@link Doubt} leaves open, or what it takes back from earlier ones. It holds no number
 * of an agent or a place.
 */
public sealed interface DoubtTerms {

  /** Anything may have happened, and no later event can change that. */
  record Lasting() implements DoubtTerms {}

  /** Any number of such pieces may be missing from the log. */
  record Hidden(Concerns concerns) implements DoubtTerms {}

  /**
   * The log is complete, and only lacks the place of these pieces.
   *
   * @param kind a position among the rule's kinds, if it has any
   * @param amount what they add to a total, if the rule has one
   */
  record Unplaced(int kind, long amount) implements DoubtTerms {
    public static final Unplaced PLAIN = new Unplaced(0, 0);
  }

  /**
   * A known piece that may count for places which its agent's region does not know. Only the owners
   * of those make anything of it.
   *
   * @param radiusM it may count for places this near the doubt's anchor, if that has one
   * @param site it also counts for a place of this name, unless that is empty
   * @param lastSeq the last event that it stands for
   * @param origin the breach that those events come from, if any, as that of agent 0
   */
  record Abroad(int radiusM, String site, long lastSeq, @Nullable Breach origin)
      implements DoubtTerms {
    @Override
    public DoubtTerms identity() {
      return new Abroad(radiusM, site, 0, origin);
    }

    @Override
    public long amount() {
      return lastSeq;
    }
  }

  /**
   * The agent has left its bound, and may be this near the doubt's anchor. Whoever owns a place
   * there must hold it as a guest.
   */
  record AtLarge(int radiusM) implements DoubtTerms {}

  default boolean isOnlyForOtherRegions() {
    return this instanceof Abroad || this instanceof AtLarge;
  }

  /** The event narrows or ends earlier doubts, once it is sealed. */
  sealed interface Closing extends DoubtTerms {
    long stampMs();
  }

  /** A region that sums a zone up has settled the windows of just this span, and lacks evidence. */
  record ShareLost() implements DoubtTerms {}

  /** The same, and it lacks none. */
  record ShareWhole() implements Closing {
    @Override
    public long stampMs() {
      return 0;
    }
  }

  /** The log now holds every such action of the span. */
  record Recovered(Concerns concerns, long stampMs) implements Closing {}

  /** After the doubts that those events began, the agent had to get to this fix. */
  record LaterFix(long firstSeq, long lastSeq, Fix fix) implements Closing {
    @Override
    public long stampMs() {
      return fix.timeMs();
    }
  }

  /** What stays the same while a doubt grows. */
  default DoubtTerms identity() {
    return this instanceof Unplaced(int kind, _) ? new Unplaced(kind, 0) : this;
  }

  default boolean isLasting() {
    return this instanceof Lasting;
  }

  default long amount() {
    return 0;
  }

  default void write(ByteWriter out) {
    switch (this) {
      case Lasting() -> out.u8(0);
      case ShareLost() -> out.u8(18);
      case ShareWhole() -> out.u8(19);
      case AtLarge(int radiusM) -> out.u8(17).varint(radiusM);
      case Abroad(int radiusM, String site, long lastSeq, Breach origin) ->
          out.u8(16)
              .varint(radiusM)
              .text(site)
              .varint(lastSeq)
              .list(Stream.ofNullable(origin).toList(), Breach::write);
      case Hidden(Concerns concerns) -> out.u8(1).text(concerns.label());
      case Unplaced(int kind, long amount) -> out.u8(2).varint(kind).varint(amount);
      case Recovered(Concerns concerns, long stampMs) ->
          out.u8(3).text(concerns.label()).varint(stampMs);
      case LaterFix(long firstSeq, long lastSeq, Fix fix) ->
          fix.writeFields(out.u8(4).varint(firstSeq).varint(lastSeq));
    }
  }

  static DoubtTerms read(ByteReader in) {
    int form = in.u8();
    return switch (form) {
      case 0 -> new Lasting();
      case 1 -> new Hidden(new Concerns(in.text()));
      case 2 -> new Unplaced(in.index(), in.varint());
      case 3 -> new Recovered(new Concerns(in.text()), in.varint());
      case 4 -> new LaterFix(in.varint(), in.varint(), Fix.readFields(in));
      case 17 -> new AtLarge(in.index());
      case 18 -> new ShareLost();
      case 19 -> new ShareWhole();
      case 16 ->
          new Abroad(
              in.index(),
              in.text(),
              in.varint(),
              Breach.readAll(in).stream().findFirst().orElse(null));
      default -> throw new MalformedException("a doubt has the unknown form " + form);
    };
  }
}
