package jigsaw.decide.region.state;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.BorderNames;

/**
 * An agent of another region may have made a piece for a place outside its bound. These windows
 * wait until its home has folded them, and the agent is a guest here.
 *
 * @param place a {@code HotPlaces.key}
 */
public record OutOfBoundsPiece(String home, BorderNames.Log log, long place, RangeSet windows) {
  boolean isOfSame(OutOfBoundsPiece other) {
    return place == other.place && log.equals(other.log) && home.equals(other.home);
  }

  OutOfBoundsPiece during(RangeSet others) {
    return new OutOfBoundsPiece(home, log, place, others);
  }

  void write(ByteWriter out) {
    windows.write(out.text(home).text(log.agent()).varint(log.joinsMs()).varint(place));
  }

  static OutOfBoundsPiece read(ByteReader in) {
    return new OutOfBoundsPiece(
        in.text(), new BorderNames.Log(in.text(), in.varint()), in.varint(), RangeSet.read(in));
  }
}
