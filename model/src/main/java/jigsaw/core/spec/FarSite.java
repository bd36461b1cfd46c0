package jigsaw.core.spec;

import java.nio.ByteBuffer;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Sha256;
import jigsaw.core.text.Unicode;

/**
 * That another region has a site of some name. A collect which names a site counts only there, so
 * every region must know every name, though not where the site is. Any other place has an entry if
 * its copy here ends before it does, so that this is not taken for its removal. An entry may also
 * be a {@link Turn}, or say that a site is {@link #awaited}.
 *
 * @param hash of the rule's name and the site's
 * @param toMs the window from which it is gone, or {@link Mission#NO_END}
 */
public record FarSite(String home, long hash, long fromMs, long toMs) {
  /**
   * The word of {@code home} that a name begins or ends at a window. One order may turn sites of
   * several regions, which commit their shares at different moments. So each share, and each copy
   * of a site that it adds, comes with the turns of the others.
   */
  public enum Turn {
    BEGINS,
    ENDS;

    /** What its entries have in place of the name's own hash. */
    public long hashOf(long name) {
      return this == BEGINS ? name + 1 : name - 1;
    }

    public FarSite of(String home, long name, long edgeMs) {
      return new FarSite(home, hashOf(name), edgeMs, edgeMs + 1);
    }
  }

  /**
   * That an order of {@code home} may change the site from that window on, and its outcome is yet
   * to be heard.
   */
  public static FarSite awaited(String home, long name, long edgeMs) {
    return new FarSite(home, hashOfAwaited(name), edgeMs, edgeMs + 2);
  }

  public static long hashOfAwaited(long name) {
    return name + 2;
  }

  public boolean isAwaited() {
    return toMs - fromMs == 2;
  }

  /** An entry of a name's own lasts for whole windows. */
  public boolean isTurn() {
    return toMs - fromMs == 1;
  }

  public FarSite turnedAt(long edgeMs) {
    return new FarSite(home, hash, edgeMs, edgeMs + 1);
  }

  public static long hashOf(String rule, String site) {
    byte[] names =
        new ByteWriter().text(Unicode.composed(rule)).text(Unicode.composed(site)).toBytes();
    return ByteBuffer.wrap(Sha256.newDigest().digest(names)).getLong();
  }

  /** The sites of the mission that have not ended, whoever owns them. */
  public static Stream<FarSite> allOf(Mission mission) {
    return mission.rules().stream()
        .filter(RuleSpec::hasSites)
        .flatMap(
            rule ->
                rule.places().stream()
                    .filter(site -> site.span().open())
                    .map(
                        site ->
                            new FarSite(
                                mission.homes().homeOf(site),
                                hashOf(rule.name(), site.name()),
                                0,
                                Mission.NO_END)));
  }

  public void write(ByteWriter out) {
    out.text(home).int64(hash).varint(fromMs).varint(Mission.NO_END - toMs);
  }

  public static FarSite read(ByteReader in) {
    return new FarSite(in.text(), in.int64(), in.varint(), Mission.NO_END - in.varint());
  }
}
