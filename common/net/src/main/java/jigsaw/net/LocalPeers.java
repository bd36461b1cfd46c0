package jigsaw.net;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.zip.CRC32C;

/**
 * Which program is at the other end of a Unix socket, on Linux. The JDK tells neither a peer's
 * process nor a channel's descriptor, so the descriptor is looked for among this process's own.
 */
public final class LocalPeers {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

  private final String boundPath;
  private Map<Path, Integer> known;

  /** For a socket that was bound to that path, and has accepted nobody yet. */
  public LocalPeers(String boundPath) {
    this.boundPath = boundPath;
    known = sockets();
  }

  /**
   * Call it once after each accept, before that connection can be closed.
   *
   * @return a number above 2^32 for the peer's command line. There is none for a peer that has
   *     exited, or is in another container
   */
  public OptionalLong programOfNewest() {
    Map<Path, Integer> before = known;
    known = sockets();
    List<Integer> fresh =
        known.keySet().stream()
            .filter(inode -> !before.containsKey(inode))
            .map(known::get)
            .toList();
    if (fresh.size() != 1) {
      return OptionalLong.empty();
    }
    try {
      int pid = new EpollDomainSocketChannel(fresh.getFirst()).peerCredentials().pid();
      byte[] command = Files.readAllBytes(Path.of("/proc/" + pid + "/cmdline"));
      CRC32C sum = new CRC32C();
      sum.update(command);
      return command.length == 0
          ? OptionalLong.empty()
          : OptionalLong.of((long) command.length << Integer.SIZE | sum.getValue());
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }

  /** The descriptors of the sockets that have the path, by their inodes. */
  private Map<Path, Integer> sockets() {
    Map<Path, Integer> found = new HashMap<>();
    if (!Epoll.isAvailable()) {
      return found;
    }
    try (DirectoryStream<Path> links = Files.newDirectoryStream(DESCRIPTORS)) {
      for (Path link : links) {
        addIfBound(link, found);
      }
    } catch (IOException _) {
      found.clear();
    }
    return found;
  }

  private void addIfBound(Path link, Map<Path, Integer> found) {
    try {
      Path inode = Files.readSymbolicLink(link);
      int descriptor = Integer.parseInt(String.valueOf(link.getFileName()));
      DomainSocketAddress address =
          inode.toString().startsWith("socket:")
              ? new Socket(descriptor).localDomainSocketAddress()
              : null;
      if (address != null && address.path().equals(boundPath)) {
        found.put(inode, descriptor);
      }
    } catch (IOException _) {
      // Another thread has closed it meanwhile.
    }
  }
}
