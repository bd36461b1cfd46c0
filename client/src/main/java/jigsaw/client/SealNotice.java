package jigsaw.client;

import java.util.Arrays;
import jigsaw.core.bytes.ByteWriter;

/**
 * Says at a file's start that a {@link FileSeal} ends it. Otherwise one that is cut where an
 * optional part begins would pass for a file of release 0.6.0. That release reads past the notice.
 */
final class SealNotice {
  /** An unknown field of no length, to a Protobuf reader. */
  private static final byte[] FIELD = {(byte) 0xfa, 0x7f, 0};

  private SealNotice() {}

  /** A mission's or a placement's first number, after the format's byte, gets a leading zero. */
  static byte[] putOn(String name, byte[] content) {
    if (isOn(name, content)) {
      return content;
    }
    if (name.endsWith(SettingsFolder.REGION_MAP)) {
      return new ByteWriter().raw(FIELD).raw(content).toBytes();
    }
    if (!beginsWithNumber(name)) {
      return content;
    }
    int last = endOfFirstNumber(content);
    return new ByteWriter()
        .raw(Arrays.copyOf(content, last))
        .u8((content[last] & 0x7f) | 0x80)
        .u8(0)
        .raw(Arrays.copyOfRange(content, last + 1, content.length))
        .toBytes();
  }

  /** A region map counts too if it ends within the notice, since none is empty. */
  static boolean isOn(String name, byte[] file) {
    if (name.endsWith(SettingsFolder.REGION_MAP)) {
      int length = Math.min(file.length, FIELD.length);
      return Arrays.equals(file, 0, length, FIELD, 0, length);
    }
    int last = endOfFirstNumber(file);
    return beginsWithNumber(name) && last > 1 && last < file.length && file[last] == 0;
  }

  private static boolean beginsWithNumber(String name) {
    return name.endsWith(SettingsFolder.MISSION) || name.endsWith(SettingsFolder.PLACEMENT);
  }

  private static int endOfFirstNumber(byte[] file) {
    int at = 1;
    while (at < file.length && file[at] < 0) {
      at++;
    }
    return at;
  }
}
