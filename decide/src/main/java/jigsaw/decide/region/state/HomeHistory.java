package jigsaw.decide.region.state;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;

/**
 * What the owner of a place knows of the history of its guests' home, by that region's time. The
 * home may have shown a breach at that place, and lost it before the owner heard.
 *
 * @param heardMs the owner has all that the home had exported by then; or 0
 * @param lostTimes the home's {@code LostHistory.ownTimes}
 */
public record HomeHistory(long heardMs, RangeSet lostTimes) {
  public static final HomeHistory NONE = new HomeHistory(0, new RangeSet());

  public HomeHistory plus(HomeHistory news) {
    RangeSet lost = lostTimes.copy();
    lost.addAll(news.lostTimes);
    return new HomeHistory(Math.max(heardMs, news.heardMs), lost);
  }

  public long lostUntilMs() {
    return lostTimes.isEmpty() ? 0 : lostTimes.max() + 1;
  }

  public void write(ByteWriter out) {
    lostTimes.write(out.varint(heardMs));
  }

  public static HomeHistory read(ByteReader in) {
    return new HomeHistory(in.varint(), RangeSet.read(in));
  }
}
