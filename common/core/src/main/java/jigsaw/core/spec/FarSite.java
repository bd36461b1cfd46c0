package jigsaw.core.spec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Sha256;

/**
 * That another region has a site of some name. A collect which names a site counts only there, so
 * every region must know every name, though not where the site is.
 *
 * @param hash of the rule's name and the site's
 * @param fromMs the window from which this region has known it
 * @param toMs the window from which this region has known it to be gone, or {@link Mission#NO_END}
 */
public record FarSite(String home, long hash, long fromMs, long toMs) {
  public static long hashOf(String rule, String site) {
    byte[] names =
        new ByteWriter().text(Unicode.composed(rule)).text(Unicode.composed(site)).toBytes();
    return ByteBuffer.wrap(Sha256.newDigest().digest(names)).getLong();
  }

  /** The sites of the mission that have not ended, whoever owns them. */
  public static Stream<FarSite> allOf(Mission mission) {
    return mission.rules().stream()
        .filter(rule -> !rule.kinds().isEmpty())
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

  /** The same entries, but that from the given time the region has just these sites. */
  public static List<FarSite> restated(
      List<FarSite> known, String home, Collection<Long> hashes, long fromMs) {
    Set<Long> unknown = new LinkedHashSet<>(hashes);
    List<FarSite> all = new ArrayList<>(known);
    all.replaceAll(
        site ->
            site.toMs == Mission.NO_END && site.home.equals(home) && !unknown.remove(site.hash)
                ? new FarSite(home, site.hash, site.fromMs, fromMs)
                : site);
    unknown.forEach(hash -> all.add(new FarSite(home, hash, fromMs, Mission.NO_END)));
    return List.copyOf(all);
  }

  void write(ByteWriter out) {
    out.text(home).int64(hash).varint(fromMs).varint(Mission.NO_END - toMs);
  }

  static FarSite read(ByteReader in) {
    return new FarSite(in.text(), in.int64(), in.varint(), Mission.NO_END - in.varint());
  }
}
