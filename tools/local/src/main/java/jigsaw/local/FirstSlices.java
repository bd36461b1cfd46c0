package jigsaw.local;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.zip.GZIPOutputStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NodeFolder;
import jigsaw.control.placement.ShelvedSlices;

/**
 * The slices with which the regions were made. A node that is cut off from its first start lists
 * the others' places by them.
 */
final class FirstSlices {
  private FirstSlices() {}

  static void keep(ClusterFolder cluster, Configuration region) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      ShelvedSlices.encode(region, false).writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cluster.write(fileOf(region.region()), packed.toByteArray());
  }

  /** A region that was added later has none. */
  static void give(ClusterFolder cluster, NodeFolder node, Configuration own) {
    for (String region : own.regionMap().names()) {
      String file = fileOf(region);
      if (!region.equals(own.region()) && cluster.has(file)) {
        try {
          // Copies for all nodes would grow with the square of the fleet.
          Files.createDirectories(node.fileOf(ShelvedSlices.FOLDER));
          Files.createLink(node.fileOf(file), cluster.fileOf(file));
        } catch (IOException | UnsupportedOperationException _) {
          node.write(file, cluster.<byte[]>read(file, bytes -> bytes));
        }
      }
    }
  }

  private static String fileOf(String region) {
    return ShelvedSlices.FOLDER + "/" + ShelvedSlices.fileOf(region, ShelvedSlices.SLICE);
  }
}
