package jigsaw.core.report;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.filter.Narrowing;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/** A piece of one place's partial state. Facts merge in any order, any number of times. */
public interface Fact {
  int NO_KIND = -1;

  int rule();

  int place();

  /** The first instant that it tells of. */
  long fromMs();

  /** The last instant that it tells of. */
  long throughMs();

  /** The last instant of that one of its pieces which ends first. */
  default long firstThroughMs() {
    return throughMs();
  }

  /** Of a total, the part that came in pieces which are urgent by their size. */
  default long large() {
    return 0;
  }

  /**
   * Whether it only adds a little to a sum, so that it takes many others to prove anything. That
   * sets its order in a backlog, and no verdict.
   */
  default boolean isMinor() {
    return false;
  }

  /** Its pieces' kind, if more of that kind add nothing to the place while these count. */
  default int kind() {
    return NO_KIND;
  }

  /** As a {@linkplain FoldSink#continuation continuation}, it is due at its shard from then on. */
  default long heldUntilMs() {
    return Mission.NO_END;
  }

  /** Tells apart the facts of one rule and place that cannot be merged into one. */
  long key();

  /** One fact that says as much as this and another of the same rule, place and key. */
  Fact merge(Fact other);

  /** The same, saying by which version of the mission it holds, if that matters to it. */
  default Fact under(int changeNumber) {
    return this;
  }

  /** What still holds of it, if anything. */
  default @Nullable Fact standing(LaterOrders laterOrders) {
    return this;
  }

  /** The same in another mission's numbers. */
  Fact renumbered(Renumbering to);

  /** Once it has gone to another region, no order may reach back to this instant. */
  default long bindsThroughMs(long nowMs) {
    return throughMs();
  }

  /** Without what only its agent's word says of that time or later. */
  default Fact promisedOnlyUntil(long timeMs) {
    return this;
  }

  /** Without what its agent had promised for a time that an order has put outside its service. */
  default Fact inService(Mission mission) {
    return this;
  }

  /**
   * What its agent's roster rows let count of it. Another region's copy of a row may be that of an
   * order which was then abandoned.
   */
  default List<Fact> countedByRoster(Narrowing narrowing) {
    return List.of(this);
  }

  /** Writes all but the rule and the place. */
  void write(Columns columns, ByteWriter out);

  /** Reads what {@link Fact#write} wrote. */
  interface Reader {
    Fact readFact(int rule, int place, Columns columns, ByteReader in);

    Near readNear(int rule, int place, Columns columns, ByteReader in);
  }
}
