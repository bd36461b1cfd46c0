package jigsaw.core.spec;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** When a rule or a place applies: in any of its periods, or always if it has none. */
public record Hours(List<Period> periods) {
  public static final Hours ALWAYS = new Hours(List.of());
  private static final int MOST_IN_BRIEF = 14;

  /** Of the occurrences that end after that time, the one that begins first. */
  public Period.Occurrence next(long timeMs) {
    return periods.stream()
        .map(period -> period.next(timeMs))
        .min(Comparator.comparingLong(Period.Occurrence::fromMs))
        .orElse(new Period.Occurrence(0, Mission.NO_END));
  }

  public String inWords() {
    return periods.isEmpty()
        ? "always"
        : periods.stream().map(Period::inWords).collect(Collectors.joining(" and "));
  }

  /** The same in a few lines at most, for what is repeated with each place or verdict. */
  public String inBrief() {
    return periods.size() <= MOST_IN_BRIEF
        ? inWords()
        : "in %d periods, the first %s and the last %s"
            .formatted(periods.size(), periods.getFirst().inWords(), periods.getLast().inWords());
  }

  void write(ByteWriter out) {
    out.list(periods, Period::write);
  }

  static Hours read(ByteReader in) {
    return new Hours(in.list(Period::read));
  }
}
