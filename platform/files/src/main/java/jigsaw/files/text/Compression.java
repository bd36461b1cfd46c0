package jigsaw.files.text;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Every input file may be gzipped. All of its bytes are read, or it is refused. */
public final class Compression {
  private static final String GZIP = "1f8b";
  private static final int MAGIC_BYTES = 4;
  private static final int BUFFER_BYTES = 1 << 16;
  private static final Map<String, String> REFUSED =
      Map.of(
          "425a68",
          "bzip2",
          "fd377a58",
          "xz",
          "28b52ffd",
          "zstd",
          "04224d18",
          "lz4",
          "377abcaf",
          "7z",
          "504b0304",
          "zip");

  private Compression() {}

  /** The stream's content. Reading it fails if anything but more gzip follows gzipped data. */
  public static InputStream unpacked(InputStream raw) throws IOException {
    PushbackInputStream in = new PushbackInputStream(raw, MAGIC_BYTES);
    byte[] head = in.readNBytes(MAGIC_BYTES);
    in.unread(head);
    String magic = HexFormat.of().formatHex(head);
    for (Map.Entry<String, String> format : REFUSED.entrySet()) {
      if (magic.startsWith(format.getKey())) {
        throw new IOException(
            "it is compressed with " + format.getValue() + "; unpack it, or use gzip");
      }
    }
    return magic.startsWith(GZIP)
        ? GzipCompressorInputStream.builder()
            .setInputStream(new BufferedInputStream(in, BUFFER_BYTES))
            .setDecompressConcatenated(true)
            .get()
        : in;
  }

  /** The file's name without {@code .gz}. */
  public static String unpackedName(Path file) {
    return String.valueOf(file.getFileName()).replaceFirst("(?i)\\.gz$", "");
  }
}
