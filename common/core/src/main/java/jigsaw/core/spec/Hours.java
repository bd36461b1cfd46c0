package jigsaw.core.spec;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** When a rule or a place applies: in any of its periods, or always if it has none. */
public record Hours(List<Period> periods) {
  public static final Hours ALWAYS = new Hours(List.of());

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

  void write(ByteWriter out) {
    out.list(periods, Period::write);
  }

  static Hours read(ByteReader in) {
    return new Hours(in.list(Period::read));
  }
}
