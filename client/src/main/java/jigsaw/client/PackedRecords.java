package jigsaw.client;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Verdict;
import jigsaw.mission.ledger.FeedBlock;
import jigsaw.mission.ledger.RecordCodec;
import jigsaw.mission.query.Feed;

/**
 * Consecutive records of one shard as one line of the feed. A window's start brings hundreds of
 * Violations that share their blockers; packed, they take a twentieth of their JSON, and a reader
 * that has them from another node drops them unread.
 *
 * @param first the shard's position before them
 * @param version of a mission that has all their rules, places and agents
 */
public record PackedRecords(int shard, long first, int count, int version, String base64) {
  private static final int FORMAT = 1;

  /** Every Violation waits for this line, so its layout is fixed and needs no JSON parser. */
  private static final Pattern HEAD =
      Pattern.compile(
          """
          \\{"packed":\\{"shard":(\\d+),"first":(\\d+),"count":(\\d+),"version":(\\d+),"records":\"\
          """);

  private static final String TAIL = "\"}}";

  /** The whole block as the ledger has it, so it may begin before the reader's cursor. */
  public static PackedRecords of(Feed.Part part, int version) {
    FeedBlock block = part.block();
    ByteWriter out = new ByteWriter(block.payload().length).u8(FORMAT);
    block.writeRecords(out);
    String base64 = Base64.getEncoder().encodeToString(out.toBytes());
    return new PackedRecords(part.shard(), block.recordsPosition(), block.count(), version, base64);
  }

  static PackedRecords parse(String line) throws IOException {
    Matcher head = HEAD.matcher(line);
    if (!head.lookingAt() || !line.endsWith(TAIL)) {
      throw new IOException("its answer was cut short");
    }
    return new PackedRecords(
        Integer.parseInt(head.group(1)),
        Long.parseLong(head.group(2)),
        Integer.parseInt(head.group(3)),
        Integer.parseInt(head.group(4)),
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
        + ",\"records\":\""
        + base64
        + TAIL;
  }

  List<Verdict> verdicts() {
    ByteReader in = new ByteReader(Base64.getDecoder().decode(base64));
    in.version(FORMAT, "packed records of the feed");
    return RecordCodec.read(in);
  }
}
