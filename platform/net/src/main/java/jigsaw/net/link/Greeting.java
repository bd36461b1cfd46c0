package jigsaw.net.link;

import java.security.SecureRandom;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * The first frame of every connection, from the node that accepted it: the version of the framing,
 * and a fresh challenge. It travels inside TLS, so signing it binds an agent to this session.
 */
public record Greeting(byte[] challenge) {
  /** The most that either end reads as the other's first frame. Two longest names fit. */
  public static final int MAX_FIRST_FRAME_BYTES = 2048;

  private static final int VERSION = 1;
  private static final int CHALLENGE_BYTES = 32;

  static Greeting fresh(SecureRandom random) {
    byte[] challenge = new byte[CHALLENGE_BYTES];
    random.nextBytes(challenge);
    return new Greeting(challenge);
  }

  byte[] encode() {
    return new ByteWriter().u8(VERSION).raw(challenge).toBytes();
  }

  static Greeting decode(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    in.version(VERSION, "the node's greeting");
    return new Greeting(in.raw(CHALLENGE_BYTES));
  }
}
