package jigsaw.files.text;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Reads a whole text file, whichever way an editor or a spreadsheet saved it. */
public final class TextFile {
  static final int MAX_BYTES = 256 << 20;

  private static final byte[] ZIP_START = {'P', 'K', 3, 4};
  private static final int ZIP_END = 0x504B0506;
  private static final int ZIP_END_BYTES = 22;

  private TextFile() {}

  /** The text without its byte-order mark, and with every line break as {@code \n}. */
  public static String read(Path file) {
    byte[] bytes;
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      in.mark(ZIP_START.length);
      boolean zipped = Arrays.equals(in.readNBytes(ZIP_START.length), ZIP_START);
      in.reset();
      bytes = zipped ? unzip(file) : Compression.unpacked(in).readNBytes(MAX_BYTES + 1);
    } catch (EOFException _) {
      throw new InputException(file.toString(), 0, "the compressed file is cut short");
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    }
    if (bytes.length > MAX_BYTES) {
      throw new InputException(
          file.toString(), 0, "it is larger than " + (MAX_BYTES >> 20) + " MiB");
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

  /** Authorities publish large zone files zipped. */
  private static byte[] unzip(Path file) throws IOException {
    try (ZipFile zip = new ZipFile(file.toFile(), StandardCharsets.ISO_8859_1);
        RandomAccessFile raw = new RandomAccessFile(file.toFile(), "r")) {
      raw.seek(raw.length() - ZIP_END_BYTES - Objects.toString(zip.getComment(), "").length());
      if (raw.readInt() != ZIP_END) {
        throw new IOException("more follows the end of the zip archive");
      }
      List<? extends ZipEntry> entries =
          zip.stream().filter(entry -> !entry.isDirectory()).toList();
      if (entries.size() != 1) {
        throw new IOException(
            "it is a workbook, or a zip archive of several files; save or unpack it as text");
      }
      // ZipFile does not check the checksum.
      CheckedInputStream in =
          new CheckedInputStream(zip.getInputStream(entries.getFirst()), new CRC32());
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length <= MAX_BYTES && in.getChecksum().getValue() != entries.getFirst().getCrc()) {
        throw new IOException("the zip archive fails its checksum; fetch it again");
      }
      return bytes;
    }
  }
}
