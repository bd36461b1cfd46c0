package jigsaw.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.files.text.InputException;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * The token that a caller sends. It cannot be read back, so it can never be stored as the
 * cluster's.
 */
public final class Credential {
  /** Nodes take headers of 64 KiB in all. */
  private static final int MOST_BYTES = 60_000;

  private final @Nullable Path file;
  private volatile String token;

  private Credential(String token, @Nullable Path file) {
    this.token = token;
    this.file = file;
  }

  public static Credential of(String token) {
    return new Credential(token, null);
  }

  /**
   * A plain file is read anew for each request, since sign-on tokens are short-lived. A pipe is
   * read once.
   */
  public static Credential inFile(Path file) {
    return new Credential(read(file), Files.isRegularFile(file) ? file : null);
  }

  void sign(URLConnection request) {
    request.setRequestProperty("Authorization", "Bearer " + latest());
  }

  boolean is(String other) {
    return latest().equals(other);
  }

  /** Tells later whether the token is another than now. */
  BooleanSupplier watchForRenewal() {
    String was = latest();
    return () -> !was.equals(latest());
  }

  /** The same nodes, with those revoked that the token must never be sent to. */
  List<Placement.Node> withRevocations(List<Placement.Node> nodes) {
    return OperatorTokens.withRevocations(token, nodes);
  }

  private String latest() {
    if (file != null) {
      try {
        String fresh = read(file);
        // One that names other revoked nodes must not go to those that were chosen for the last.
        if (OperatorTokens.revocationsIn(fresh).equals(OperatorTokens.revocationsIn(token))) {
          token = fresh;
        }
      } catch (InputException beingReplaced) {
        // The last token may still be good, and the node will say if it is not.
      }
    }
    return token;
  }

  private static String read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      String text = new String(in.readNBytes(MOST_BYTES + 1), StandardCharsets.US_ASCII);
      if (text.length() > MOST_BYTES || !text.strip().matches("[!-~]+")) {
        throw new InputException(
            file.toString(),
            0,
            "it must hold one token and nothing else, in at most " + MOST_BYTES + " bytes");
      }
      return text.strip();
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    }
  }
}
