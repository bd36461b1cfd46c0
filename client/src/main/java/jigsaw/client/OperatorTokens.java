package jigsaw.client;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.bytes.Sha256;

/**
 * What a node needs to admit operators. It never needs the admin token itself.
 *
 * @param generation rises with each renewal, so that an older disk brings no old token back
 */
public record OperatorTokens(long generation, String adminSha256, String read) {
  /** The name under which renewed tokens are in the configuration's settings. */
  public static final String SETTING = "tokens";

  private static final int TOKEN_BYTES = 32;

  public static String newToken() {
    byte[] token = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(token);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(token);
  }

  public static String sha256(String token) {
    return HexFormat.of()
        .formatHex(Sha256.newDigest().digest(token.getBytes(StandardCharsets.UTF_8)));
  }

  public static OperatorTokens parse(String text) {
    String[] fields = text.strip().split(" ", -1);
    if (fields.length != 3 || !fields[0].matches("[0-9]{1,18}")) {
      throw new MalformedException("not a generation, a digest and a token");
    }
    return new OperatorTokens(Long.parseLong(fields[0]), fields[1], fields[2]);
  }

  public String text() {
    return generation + " " + adminSha256 + " " + read;
  }

  @Override
  public String toString() {
    return "tokens of generation " + generation;
  }
}
