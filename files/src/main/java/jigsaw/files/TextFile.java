package jigsaw.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a whole text file, whichever way an editor or a spreadsheet saved it. */
final class TextFile {
  static final int MAX_BYTES = 256 << 20;

  private TextFile() {}

  /** The text without its byte-order mark, and with every line break as {@code \n}. */
  static String read(Path file) {
    byte[] bytes;
    try (InputStream in = Files.newInputStream(file)) {
      bytes = in.readNBytes(MAX_BYTES + 1);
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    }
    if (bytes.length > MAX_BYTES) {
      throw new InputException(
          file.toString(), 0, "it is larger than " + (MAX_BYTES >> 20) + " MiB");
    }
    if (bytes.length > 3 && bytes[0] == 'P' && bytes[1] == 'K' && bytes[2] == 3 && bytes[3] == 4) {
      throw new InputException(
          file.toString(), 0, "it is a zip archive or a workbook; unpack it, or save it as text");
    }
    boolean utf16 = bytes.length > 1 && (bytes[0] & bytes[1] & 0xFE) == 0xFE;
    CharBuffer text = CharBuffer.allocate(bytes.length);
    boolean failed =
        (utf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8)
            .newDecoder()
            .decode(ByteBuffer.wrap(bytes), text, true)
            .isError();
    String decoded = text.flip().toString().replace("\r\n", "\n").replace('\r', '\n');
    if (failed) {
      long line = 1 + decoded.chars().filter(c -> c == '\n').count();
      throw new InputException(
          file.toString(), line, "this is not UTF-8 text; save the file as UTF-8");
    }
    return decoded.startsWith("\uFEFF") ? decoded.substring(1) : decoded;
  }
}
