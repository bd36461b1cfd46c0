package jigsaw.agent;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.core.bytes.Sha256;

/**
 * Names one count of a source's lines. A source keeps the id for as long as its numbers would show
 * a crash, and draws another when it has lost them.
 *
 * @param hash of the id's text, and never 0
 * @param bornMs when the count began, by the robot's clock, or {@link #UNSTATED}
 */
public record NumbersId(long hash, long bornMs) {
  /** The birth time of an id that the agent has drawn for a connection that gave none. */
  public static final long UNSTATED = -1;

  private static final Pattern TEXT = Pattern.compile("(\\d{1,15})-[A-Za-z0-9-]{1,64}");

  public NumbersId {
    hash |= 1;
  }

  /** Throws IllegalArgumentException with the cause. */
  public static NumbersId parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'numbers_id' must be a time in epoch milliseconds, a '-', and up to 64 random letters"
              + " and digits");
    }
    byte[] digest = Sha256.newDigest().digest(text.getBytes(StandardCharsets.UTF_8));
    return new NumbersId(ByteBuffer.wrap(digest).getLong(), Long.parseLong(parts.group(1)));
  }

  /** The same id, with its birth by the clock as it stood after being set by so much. */
  public NumbersId afterClockSet(long byMs) {
    return new NumbersId(hash, Math.max(0, bornMs + byMs));
  }

  /** Whether the source itself gave it. */
  public boolean isStated() {
    return bornMs != UNSTATED;
  }
}
