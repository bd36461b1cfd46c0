package jigsaw.core.report;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * What has been added to one place's news.
 *
 * @param place a {@link HotPlaces#key}
 * @param urgent whether the agents at the place must hear it at once
 */
public record NewsUpdate(long place, boolean urgent, PlaceNews news) {
  /** So many go into one message between nodes. */
  public static final int MOST_IN_A_MESSAGE = 256;

  public void write(ByteWriter out) {
    news.write(out.varint(HotPlaces.ruleOf(place)).varint(HotPlaces.placeOf(place)).bool(urgent));
  }

  public static NewsUpdate read(ByteReader in) {
    return new NewsUpdate(HotPlaces.key(in.index(), in.index()), in.bool(), PlaceNews.read(in));
  }
}
