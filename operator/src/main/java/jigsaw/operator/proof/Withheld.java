package jigsaw.operator.proof;

import static java.util.Objects.requireNonNull;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Sha256;

/**
 * What a proof's header has in place of the parts of the mission that it does not show. Each such
 * part is a salted hash, and each shown part comes with its salt. So a verifier can work out every
 * hash, and with them the fingerprint, and learns nothing of the others. The names of these fields
 * are those of the proof's JSON.
 *
 * @param heights since when any place has had heights, from when all agents' climbs are limited
 * @param places the hash of each place that is not shown
 * @param salts those of the places that are shown
 * @param permits by name, the salt of each permit whose name is shown
 * @param sites by rule, the names of all its sites
 */
record Withheld(
    long heights,
    List<String> places,
    List<PlaceSalt> salts,
    Map<String, String> permits,
    Map<String, SiteList> sites) {
  Withheld {
    places = List.copyOf(places);
    salts = List.copyOf(salts);
    permits = Map.copyOf(permits);
    sites = Map.copyOf(sites);
  }

  record PlaceSalt(String rule, String place, String salt) {
    PlaceSalt {
      requireNonNull(rule);
      requireNonNull(place);
      requireNonNull(salt);
    }
  }

  /**
   * A collect that names another site does not count at this one, so a verdict may rest on that.
   */
  record SiteList(List<String> hidden, List<SiteName> shown) {
    SiteList {
      hidden = List.copyOf(hidden);
      shown = List.copyOf(shown);
    }
  }

  /**
   * When a rule had a site of some name. Only a reader who knows or guesses the name can tell
   * which.
   *
   * @param name its {@link jigsaw.core.spec.FarSite#hashOf}, in hexadecimal
   */
  record SiteName(String salt, String name, List<Times> times) {
    SiteName {
      requireNonNull(salt);
      requireNonNull(name);
      times = List.copyOf(times);
    }

    String hash() {
      return Withheld.hash(
          "site",
          salt,
          out -> out.text(name).list(times, (one, to) -> to.signed(one.from).signed(one.to)));
    }
  }

  /** Epoch milliseconds, of which the last is not included. */
  record Times(long from, long to) {}

  /** The purpose keeps a hash of one sort from passing for one of another. */
  static String hash(String purpose, String salt, Consumer<ByteWriter> content) {
    ByteWriter out = new ByteWriter().text("jigsaw proof " + purpose).text(salt);
    content.accept(out);
    return Base64.getEncoder().encodeToString(Sha256.newDigest().digest(out.toBytes()));
  }

  /** What stands for a permit's name, in the hash of its place and wherever it is not shown. */
  static String aliasOfPermit(String name, String salt) {
    return hash("permit", salt, out -> out.text(name));
  }
}
