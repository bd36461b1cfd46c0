package jigsaw.cli.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import jigsaw.client.NodeFolder;

/**
 * The classes that a node has loaded, parsed and verified, so that its next start need not do that.
 * The launchers have the JVM list them, and use the archive if there is one. The JVM ignores an
 * archive that is damaged, or that other jars or another JDK made.
 */
final class ClassArchive {
  /** The options that an archive depends on. Others could open this JVM's ports or logs again. */
  private static final Pattern LAYOUT =
      Pattern.compile("-XX:[+-]Use(\\w+GC|Compact\\w+|Compressed\\w+)|-Xmx.*|--enable-native.*");

  private ClassArchive() {}

  /** Whether this JVM lists its classes, and did not start from the node's archive. */
  static boolean isWanted(NodeFolder node) {
    boolean inUse =
        Files.exists(node.classArchive()) && System.getProperty("java.vm.info").contains("sharing");
    return !inUse && Files.exists(node.classList());
  }

  /** Takes some seconds of another JVM, at the lowest priority. */
  static void write(NodeFolder node) throws IOException, InterruptedException {
    Path draft = Path.of(node.classArchive() + ".draft");
    Path list = Path.of(node.classList() + ".draft");
    // This JVM may be in the middle of a line.
    String listed = Files.readString(node.classList());
    Files.writeString(list, listed.substring(0, listed.lastIndexOf('\n') + 1));
    try {
      List<String> command = new ArrayList<>(List.of("nice", "-n", "19"));
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
          .filter(LAYOUT.asMatchPredicate())
          .forEach(command::add);
      command.addAll(
          List.of(
              "-Xshare:dump",
              "-XX:SharedClassListFile=" + list,
              "-XX:SharedArchiveFile=" + draft,
              "-cp",
              System.getProperty("java.class.path")));
      int status =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.DISCARD)
              .start()
              .waitFor();
      if (status != 0) {
        throw new IOException("java -Xshare:dump ended with status " + status);
      }
      // The start after a power cut is the one that most needs it.
      try (FileChannel written = FileChannel.open(draft)) {
        written.force(true);
      }
      Files.move(draft, node.classArchive(), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(list);
      Files.deleteIfExists(draft);
    }
  }
}
