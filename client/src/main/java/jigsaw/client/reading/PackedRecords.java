package jigsaw.client.reading;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.FeedBlock;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.RecordCodec;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.scope.NamedRecords;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Placement;

/**
 * Consecutive records of one shard as one line of the feed. A window's start brings hundreds of
 * Violations that share their blockers; packed, they take a twentieth of their JSON, and a reader
 * that has them from another node drops them unread.
 *
 * @param region whose shard and numbers they are; empty on a cluster with no regions
 * @param first the shard's position before them
 * @param version of a mission that has all their rules, places and agents
 * @param hidden those of the {@code count} that are left out, being outside the reader's scope
 * @param names in base64, the mission of {@link NamedRecords}; empty if the numbers are the
 *     region's
 */
public record PackedRecords(
    String region,
    int shard,
    long first,
    int count,
    int version,
    BitSet hidden,
    String names,
    String base64) {
  private static final int FORMAT = 2;

  /** Every Violation waits for this line, so its layout is fixed and needs no JSON parser. */
  private static final Pattern HEAD =
      Pattern.compile(
          """
          \\{"packed":\\{"shard":(\\d+),"first":(\\d+),"count":(\\d+),"version":(\\d+),\
          (?:"region":"([^"]*)",)?(?:"hidden":"([^"]*)",)?(?:"names":"([^"]*)",)?"records":\"\
          """);

  private static final String TAIL = "\"}}";

  /** The whole block as the ledger has it, so it may begin before the reader's cursor. */
  public static PackedRecords of(String region, Feed.Part part, int version, BitSet hidden) {
    FeedBlock block = part.block();
    ByteWriter out = new ByteWriter(block.payload().length).u8(FORMAT);
    if (hidden.isEmpty()) {
      block.writeRecords(out);
    } else {
      RecordCodec.write(shown(block, hidden), out);
    }
    String base64 = Base64.getEncoder().encodeToString(out.toBytes());
    return new PackedRecords(
        region, part.shard(), block.recordsPosition(), block.count(), version, hidden, "", base64);
  }

  /** The same for a reader that lacks the mission, and may see only what is in focus. */
  public static PackedRecords withNames(
      Feed.Part part, Mission mission, BitSet hidden, Focus focus) {
    FeedBlock block = part.block();
    List<Verdict> records = shown(block, hidden).stream().map(focus::shown).toList();
    byte[] names = {};
    if (!records.isEmpty()) {
      NamedRecords named = NamedRecords.of(mission, records, focus::holds);
      names = MissionCodec.encode(named.mission());
      records = named.records();
    }
    ByteWriter out = new ByteWriter().u8(FORMAT);
    RecordCodec.write(records, out);
    return new PackedRecords(
        mission.homes().own(),
        part.shard(),
        block.recordsPosition(),
        block.count(),
        mission.version(),
        hidden,
        Base64.getEncoder().encodeToString(names),
        Base64.getEncoder().encodeToString(out.toBytes()));
  }

  /**
   * A proof from before the reader's cursor. It stands at the first position, and so moves none.
   */
  public static PackedRecords ofPassed(Mission mission, Verdict proof) {
    ByteWriter out = new ByteWriter().u8(FORMAT);
    RecordCodec.write(List.of(proof), out);
    String base64 = Base64.getEncoder().encodeToString(out.toBytes());
    return new PackedRecords(
        mission.homes().own(),
        Placement.BORDER_SHARD,
        0,
        1,
        mission.version(),
        new BitSet(),
        "",
        base64);
  }

  private static List<Verdict> shown(FeedBlock block, BitSet hidden) {
    List<Verdict> records = block.records();
    return IntStream.range(0, records.size())
        .filter(i -> !hidden.get(i))
        .mapToObj(records::get)
        .toList();
  }

  public static PackedRecords parse(String line) throws IOException {
    Matcher head = HEAD.matcher(line);
    if (!head.lookingAt() || !line.endsWith(TAIL)) {
      throw new IOException("its answer was cut short");
    }
    return new PackedRecords(
        URLDecoder.decode(Objects.requireNonNullElse(head.group(5), ""), StandardCharsets.UTF_8),
        Integer.parseInt(head.group(1)),
        Long.parseLong(head.group(2)),
        Integer.parseInt(head.group(3)),
        Integer.parseInt(head.group(4)),
        BitSet.valueOf(Base64.getDecoder().decode(Objects.requireNonNullElse(head.group(6), ""))),
        Objects.requireNonNullElse(head.group(7), ""),
        line.substring(head.end(), line.length() - TAIL.length()));
  }

  public String toLine() {
    return "{\"packed\":{\"shard\":"
        + shard
        + ",\"first\":"
        + first
        + ",\"count\":"
        + count
        + ",\"version\":"
        + version
        + (region.isEmpty()
            ? ""
            : ",\"region\":\"" + URLEncoder.encode(region, StandardCharsets.UTF_8) + "\"")
        + (hidden.isEmpty()
            ? ""
            : ",\"hidden\":\"" + Base64.getEncoder().encodeToString(hidden.toByteArray()) + "\"")
        + (names.isEmpty() ? "" : ",\"names\":\"" + names + "\"")
        + ",\"records\":\""
        + base64
        + TAIL;
  }

  /** Those that are not hidden. */
  public List<Verdict> verdicts() {
    ByteReader in = new ByteReader(Base64.getDecoder().decode(base64));
    in.version(FORMAT, "packed records of the feed");
    return RecordCodec.read(in);
  }
}
