package jigsaw.wire;

import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.MalformedException;

/**
 * A place in a cluster's feed: for each shard, how many of its records come before. A client that
 * follows two nodes from one cursor keeps the {@link #latest} of all that it has seen, and drops a
 * record whose cursor that one {@link #covers}.
 *
 * @param history the {@link HistoryStamp#history} in which the positions were given out. They hold
 *     in every history that continues it
 * @param regional on a regional cluster, what readers get in place of a history and positions
 */
public record Cursor(long clusterId, long history, List<Long> positions, RegionCursors regional) {
  private static final int REGIONAL_FORMAT = 4;

  /** A shard skips lost positions by going on from the time in these. None decides so fast. */
  public static final long POSITIONS_PER_MS = 1000;

  private static final int FORMAT = 3;

  /** It has no history, and stands for the first. */
  private static final int FIRST_HISTORY_FORMAT = 2;

  /** Releases up to 0.4.0 wrote no checksum. */
  private static final int UNSEALED_FORMAT = 1;

  public Cursor(long clusterId, long history, List<Long> positions) {
    this(clusterId, history, positions, RegionCursors.NONE);
  }

  public Cursor(long clusterId, List<Long> positions) {
    this(clusterId, 0, positions);
  }

  /** The start of every region's feed. */
  public static Cursor startOfRegions(long clusterId) {
    return new Cursor(clusterId, List.of());
  }

  public static Cursor start(long clusterId, int shardCount) {
    return new Cursor(clusterId, Collections.nCopies(shardCount, 0L));
  }

  /**
   * Reads what {@link #text} wrote.
   *
   * @throws MalformedException if the text is no cursor
   */
  public static Cursor parse(String text) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text);
      boolean unsealed = bytes.length > 0 && bytes[0] == UNSEALED_FORMAT;
      ByteReader in = unsealed ? new ByteReader(bytes) : Checksums.open(bytes);
      if (in == null) {
        throw new MalformedException("it is damaged");
      }
      int format = in.versionUpTo(REGIONAL_FORMAT, "it");
      long clusterId = in.int64();
      Cursor cursor =
          format == REGIONAL_FORMAT
              ? new Cursor(clusterId, 0, List.of(), RegionCursors.read(clusterId, in))
              : new Cursor(clusterId, format == FORMAT ? in.varint() : 0, readPositions(in));
      if (in.remaining() > 0) {
        throw new MalformedException("its positions are damaged");
      }
      return cursor;
    } catch (IllegalArgumentException | MalformedException e) {
      throw new MalformedException("'" + text + "' is not a cursor: " + e.getMessage());
    }
  }

  static List<Long> readPositions(ByteReader in) {
    List<Long> positions = in.list(ByteReader::varint);
    if (positions.isEmpty() || positions.stream().anyMatch(position -> position < 0)) {
      throw new MalformedException("its positions are damaged");
    }
    return positions;
  }

  /** Whether it is a place in several regions' feeds, and not in one. */
  public boolean isRegional() {
    return positions.isEmpty();
  }

  /** The same, but in that region's feed. A cluster with no regions has one with an empty name. */
  public Cursor with(String region, Cursor own) {
    return region.isEmpty() ? own : new Cursor(clusterId, 0, List.of(), regional.with(region, own));
  }

  public Cursor with(int shard, long position) {
    Long[] moved =
        (shard < positions.size() ? this : ofShards(shard + 1)).positions.toArray(Long[]::new);
    moved[shard] = position;
    return new Cursor(clusterId, history, List.of(moved));
  }

  /** A shard that was added after the cursor was given out is at its start. */
  public long position(int shard) {
    return shard < positions.size() ? positions.get(shard) : 0;
  }

  /** With a position for just so many shards. */
  public Cursor ofShards(int count) {
    return new Cursor(
        clusterId, history, IntStream.range(0, count).mapToObj(this::position).toList());
  }

  /** The place in that region's feed; empty at its start. */
  public Optional<Cursor> of(String region) {
    return Optional.ofNullable(region.isEmpty() ? this : regional.regions().get(region));
  }

  public Cursor withProofs(List<RegionCursors.Proof> proofs) {
    return proofs.equals(regional.proofs())
        ? this
        : new Cursor(clusterId, history, positions, new RegionCursors(regional.regions(), proofs));
  }

  /** The opaque form that users see. It is safe in a URL. */
  public String text() {
    ByteWriter out = new ByteWriter();
    if (isRegional()) {
      regional.write(out.u8(REGIONAL_FORMAT).int64(clusterId));
    } else {
      out.u8(history == 0 ? FIRST_HISTORY_FORMAT : FORMAT).int64(clusterId);
      if (history != 0) {
        out.varint(history);
      }
      out.list(positions, (position, to) -> to.varint(position));
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Checksums.seal(out, 0).toBytes());
  }

  /** The same place, in a history that continues this one's. */
  public Cursor in(long laterHistory) {
    return new Cursor(clusterId, laterHistory, positions);
  }

  /** Whether every record before the other cursor, of the same cluster, is before this one. */
  public boolean covers(Cursor other) {
    return isRegional()
        ? regional.covers(other.regional)
        : IntStream.range(0, other.positions.size())
            .allMatch(shard -> position(shard) >= other.position(shard));
  }

  /** The first cursor that covers both. */
  public Cursor latest(Cursor other) {
    if (isRegional()) {
      return new Cursor(clusterId, 0, List.of(), regional.latest(other.regional));
    }
    return new Cursor(
        clusterId,
        Math.max(history, other.history),
        IntStream.range(0, Math.max(positions.size(), other.positions.size()))
            .mapToObj(shard -> Math.max(position(shard), other.position(shard)))
            .toList());
  }
}
