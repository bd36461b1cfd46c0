package jigsaw.rules.sequence;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Fact;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Renumbering;
import jigsaw.core.verdict.EventRange;
import org.jspecify.annotations.Nullable;

/**
 * One step was taken at a place in one second. Any one deed proves that. The earliest and the
 * latest few are kept, since a clock can move those into other seconds, and no event takes two
 * steps.
 *
 * @param deeds in time order
 * @param changeNumber the version of the mission whose roster let them count
 */
record Mark(int rule, int place, int step, List<Deed> deeds, int changeNumber) implements Fact {
  static Mark read(StepSummary summary, int place, Columns columns, ByteReader in) {
    int step = in.index(summary.steps().count());
    List<Deed> deeds = in.list(from -> Deed.read(columns, from));
    if (deeds.stream().map(Deed::second).distinct().count() != 1) {
      throw new MalformedException("a step's mark is not of one second");
    }
    return new Mark(summary.rule().index(), place, step, deeds, LaterOrders.readVersion(in));
  }

  /** As few of the deeds as stand for them all. */
  static List<Deed> joined(List<Deed> some, List<Deed> more) {
    List<Deed> all = Stream.concat(some.stream(), more.stream()).sorted(Deed.IN_TIME).toList();
    return Stream.concat(firstFew(all), firstFew(all.reversed()))
        .distinct()
        .sorted(Deed.IN_TIME)
        .toList();
  }

  /** A lag between regions gives one event at several times. */
  private static Stream<Deed> firstFew(List<Deed> deeds) {
    Set<EventRange> seen = new HashSet<>();
    return deeds.stream().filter(deed -> seen.add(deed.event())).limit(SequenceType.MOST_STEPS);
  }

  long second() {
    return deeds.getFirst().second();
  }

  Mark with(List<Deed> others) {
    return new Mark(rule, place, step, others, changeNumber);
  }

  @Override
  public long fromMs() {
    return deeds.getFirst().timeMs();
  }

  @Override
  public long throughMs() {
    return deeds.getLast().timeMs();
  }

  /** Those of different versions stay apart. Only a few can be on their way at once. */
  @Override
  public long key() {
    return (second() * SequenceType.MOST_STEPS + step) << 4 | (changeNumber & 15);
  }

  @Override
  public Fact merge(Fact fact) {
    Mark other = (Mark) fact;
    return new Mark(
        rule, place, step, joined(deeds, other.deeds), Math.max(changeNumber, other.changeNumber));
  }

  @Override
  public Fact under(int version) {
    return new Mark(rule, place, step, deeds, version);
  }

  @Override
  public @Nullable Fact standing(LaterOrders laterOrders) {
    return throughMs() < laterOrders.outdatedFromMs(changeNumber) ? this : null;
  }

  /** What has been exported holds under every version. */
  @Override
  public Fact renumbered(Renumbering to) {
    List<Deed> theirs =
        deeds.stream()
            .map(one -> new Deed(one.timeMs(), to.agent(one.agent()), one.seq()))
            .toList();
    return new Mark(
        to.rule(), to.place(), step, joined(theirs, List.of()), LaterOrders.ANY_VERSION);
  }

  @Override
  public void write(Columns columns, ByteWriter out) {
    out.varint(step).list(deeds, (deed, to) -> deed.write(columns, to)).varint(changeNumber);
  }
}
