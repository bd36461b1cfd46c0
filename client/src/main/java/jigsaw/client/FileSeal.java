package jigsaw.client;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.api.configuration.FirstPlacement;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Checksums;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.MissionCodec;

/**
 * The checksum at the end of a folder's file. It travels with a file that is copied alone, and lies
 * where release 0.6.0 does not look. A file of that release has none.
 */
enum FileSeal {
  /** To a Protobuf reader it is an unknown field. */
  BINARY(new byte[] {(byte) 0xfa, 0x7f, 9, 's', 'e', 'a', 'l', '1'}),
  /** It is all white space, with a tab for each set bit. */
  TEXT("\n\t\t \t\t\n".getBytes(StandardCharsets.US_ASCII));

  @SuppressWarnings("ImmutableEnumChecker") // It is only read.
  private final byte[] mark;

  FileSeal(byte[] mark) {
    this.mark = mark;
  }

  /**
   * Empty for a file that people edit or other programs read, and for one whose damage can only
   * fail a check: a key or a token. {@code PartnerFile} has a seal of its own.
   */
  static Optional<FileSeal> of(String name) {
    if (name.matches(
        "((latest-)?(mission|placement|atlas)|revoked-keys|given-revocations|withdrawals|key-ring|heard-nodes)\\.bin")) {
      return Optional.of(BINARY);
    }
    return Optional.of(TEXT)
        .filter(_ -> name.matches("secrets/(renewed\\.tokens|admin\\.sha256)|latest-stamp\\.txt"));
  }

  byte[] seal(String name, byte[] content) {
    byte[] closed = SealNotice.putOn(name, withEveryOptionalPart(name, content));
    return new ByteWriter().raw(closed).raw(mark).raw(checksumOf(closed)).toBytes();
  }

  /** Whether it ends in a seal, or in what is left of one, or says that it should. */
  boolean isOn(String name, byte[] file) {
    if (SealNotice.isOn(name, file)) {
      return true;
    }
    int end = file.length - bytes();
    if (end < 0) {
      return false;
    }
    int left = Arrays.mismatch(file, end, end + mark.length, mark, 0, mark.length);
    return left < 0
        || open(file).isPresent()
        || (IntStream.range(end + left, file.length).allMatch(at -> file[at] == 0)
            && !needsItsZeros(name, file, end));
  }

  /**
   * A mission or a placement of release 0.6.0 may end in zeros, and cannot be read without them.
   */
  private static boolean needsItsZeros(String name, byte[] file, int end) {
    Consumer<byte[]> reader =
        name.endsWith(SettingsFolder.MISSION) ? MissionCodec::decode : FirstPlacement::decode;
    return (name.endsWith(SettingsFolder.MISSION) || name.endsWith(SettingsFolder.PLACEMENT))
        && reads(reader, file)
        && !reads(reader, Arrays.copyOf(file, end));
  }

  private static boolean reads(Consumer<byte[]> reader, byte[] content) {
    try {
      reader.accept(content);
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  /** The content of a sealed file, unless it is damaged. */
  Optional<byte[]> open(byte[] file) {
    if (file.length <= bytes()) {
      return Optional.empty();
    }
    byte[] content = Arrays.copyOf(file, file.length - bytes());
    byte[] stated = Arrays.copyOfRange(file, content.length + mark.length, file.length);
    return Optional.of(content).filter(_ -> Arrays.equals(stated, checksumOf(content)));
  }

  private int bytes() {
    return mark.length + (this == BINARY ? Integer.BYTES : Integer.SIZE);
  }

  private byte[] checksumOf(byte[] content) {
    int checksum = Checksums.salted(mark, ByteBuffer.wrap(content));
    if (this == BINARY) {
      return ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array();
    }
    byte[] bits = new byte[Integer.SIZE];
    for (int bit = 0; bit < bits.length; bit++) {
      bits[bit] = (byte) (((checksum >> bit) & 1) == 1 ? '\t' : ' ');
    }
    return bits;
  }

  /** Or a reader that knows no seal would take it for one of those. */
  private static byte[] withEveryOptionalPart(String name, byte[] content) {
    return name.endsWith(SettingsFolder.MISSION)
        ? MissionCodec.encodeInFull(MissionCodec.decode(content))
        : content;
  }
}
