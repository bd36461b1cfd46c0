package jigsaw.core.spec;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * Which region's nodes are the home of each squad and place. On a regional cluster a node's mission
 * is a slice of the whole: its own agents and places, other regions' agents that could reach them
 * (guests), and other regions' places that its own agents could reach (foreign places).
 *
 * @param own the region whose slice this is; empty in a whole mission, where nothing is foreign
 * @param ofRegion by region of the roster, its home. One that is absent is its own home
 * @param ofSquad by squad, its home. One that is absent is at home in {@code own}
 * @param copies the numbers, ascending, of the changes that only copied other regions' rows and
 *     places
 * @param farSites every site of every other region
 * @param inherited whether the slice was split from a larger one. It then has guests and foreign
 *     places that it does not share
 */
public record Homes(
    String own,
    Map<String, String> ofRegion,
    Map<String, String> ofSquad,
    List<Integer> copies,
    List<FarSite> farSites,
    boolean inherited,
    List<SummedZone> summed) {
  /** Those of a cluster that homes everything on the same nodes. */
  public static final Homes NONE = new Homes("", Map.of(), Map.of());

  public Homes {
    ofRegion = Collections.unmodifiableMap(new TreeMap<>(ofRegion));
    ofSquad = Collections.unmodifiableMap(new TreeMap<>(ofSquad));
    farSites = farSites.isEmpty() ? List.of() : FarSiteList.of(farSites);
  }

  public Homes(String own, Map<String, String> ofRegion, Map<String, String> ofSquad) {
    this(own, ofRegion, ofSquad, List.of(), List.of(), false, List.of());
  }

  /** Whether an order of this region made the change of that number. */
  public boolean isOwnChange(int changeNumber) {
    return Collections.binarySearch(copies, changeNumber) < 0;
  }

  public boolean isSlice() {
    return !own.isEmpty();
  }

  /** Whether a reader of that region of the roster gets all that the slice holds. */
  public boolean isAllOf(String named) {
    return !inherited && named.equals(own);
  }

  public String homeOfSquad(String squad) {
    return ofSquad.getOrDefault(squad, own);
  }

  public String homeOf(PlaceSpec place) {
    return ofRegion.isEmpty() || place.region().isEmpty()
        ? own
        : ofRegion.getOrDefault(place.region(), place.region());
  }

  public boolean isGuestSquad(String squad) {
    return isSlice() && !homeOfSquad(squad).equals(own);
  }

  public boolean isForeign(PlaceSpec place) {
    return isSlice() && !homeOf(place).equals(own);
  }

  /** A slice is the home of a region of the roster that it is the first to name. */
  public Homes withRegionsOf(List<AgentSpec> roster) {
    if (!isSlice()) {
      return this;
    }
    Map<String, String> all = new TreeMap<>(ofRegion);
    roster.forEach(row -> all.putIfAbsent(row.region(), own));
    return new Homes(own, all, ofSquad, copies, farSites, inherited, summed);
  }

  public Homes withFarSites(List<FarSite> sites) {
    return new Homes(own, ofRegion, ofSquad, copies, sites, inherited, summed);
  }

  public Homes withSummed(List<SummedZone> zones) {
    return new Homes(own, ofRegion, ofSquad, copies, farSites, inherited, zones);
  }

  void write(ByteWriter out) {
    out.text(own);
    for (Map<String, String> homes : List.of(ofRegion, ofSquad)) {
      out.list(homes.entrySet(), (entry, to) -> to.text(entry.getKey()).text(entry.getValue()));
    }
    out.list(copies, (number, to) -> to.varint(number))
        .list(farSites, FarSite::write)
        .bool(inherited)
        .list(summed, SummedZone::write);
  }

  static Homes read(ByteReader in) {
    return new Homes(
        in.text(),
        readNames(in),
        readNames(in),
        in.list(ByteReader::index),
        FarSiteList.read(in),
        in.bool(),
        in.list(SummedZone::read));
  }

  private static Map<String, String> readNames(ByteReader in) {
    Map<String, String> homes = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      homes.put(in.text(), in.text());
    }
    return homes;
  }
}
