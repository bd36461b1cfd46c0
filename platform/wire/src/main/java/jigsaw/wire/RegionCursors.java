package jigsaw.wire;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/**
 * A reader's place in a regional cluster.
 *
 * @param regions the own cursor of each region that it follows. One that is absent is at its start
 * @param proofs the Violations that it has come by and that their owners' feeds have yet to bring.
 *     Normally there are none
 */
public record RegionCursors(Map<String, Cursor> regions, List<Proof> proofs) {
  public static final RegionCursors NONE = new RegionCursors(Map.of(), List.of());

  /**
   * Windows of a place that must not go back to Unknown for this reader.
   *
   * @param rule empty if it stands for too many places to list; {@code place} is then their owner
   * @param passedIn empty if the reader has been shown it. Otherwise it is the region that proved
   *     it, which was not the reader's side. The reader is owed it if it goes over to that side
   */
  public record Proof(String rule, String place, long fromMs, long toMs, String passedIn) {
    public Proof(String rule, String place, long fromMs, long toMs) {
      this(rule, place, fromMs, toMs, "");
    }

    public boolean wasShown() {
      return passedIn.isEmpty();
    }
  }

  public List<Proof> shownProofs() {
    return proofs.stream().filter(Proof::wasShown).toList();
  }

  RegionCursors with(String region, Cursor cursor) {
    Map<String, Cursor> moved = new TreeMap<>(regions);
    moved.put(region, cursor);
    return new RegionCursors(moved, proofs);
  }

  boolean covers(RegionCursors other) {
    return other.regions.entrySet().stream()
        .allMatch(
            one -> {
              Cursor own = regions.get(one.getKey());
              return own != null
                  ? own.covers(one.getValue())
                  : one.getValue().positions().stream().allMatch(position -> position == 0);
            });
  }

  RegionCursors latest(RegionCursors other) {
    Map<String, Cursor> both = new TreeMap<>(regions);
    other.regions.forEach((region, cursor) -> both.merge(region, cursor, Cursor::latest));
    return new RegionCursors(
        both, Stream.concat(proofs.stream(), other.proofs.stream()).distinct().toList());
  }

  void write(ByteWriter out) {
    out.list(
        regions.entrySet(),
        (one, to) ->
            to.text(one.getKey())
                .varint(one.getValue().history())
                .list(one.getValue().positions(), (position, into) -> into.varint(position)));
    out.list(
        proofs,
        (proof, to) ->
            to.text(proof.rule)
                .text(proof.place)
                .varint(proof.fromMs / 1000)
                .varint((proof.toMs - proof.fromMs) / 1000)
                .text(proof.passedIn));
  }

  static RegionCursors read(long clusterId, ByteReader in) {
    Map<String, Cursor> regions = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      regions.put(in.text(), new Cursor(clusterId, in.varint(), Cursor.readPositions(in)));
    }
    return new RegionCursors(regions, in.list(RegionCursors::readProof));
  }

  private static Proof readProof(ByteReader in) {
    String rule = in.text();
    String place = in.text();
    long fromMs = in.varint() * 1000;
    long toMs = fromMs + in.varint() * 1000;
    if (fromMs < 0 || toMs <= fromMs) {
      throw new MalformedException("its times are damaged");
    }
    return new Proof(rule, place, fromMs, toMs, in.text());
  }
}
