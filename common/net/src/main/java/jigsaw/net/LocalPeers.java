package jigsaw.net;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Which program is at the other end of a Unix socket, on Linux. The JDK tells neither a peer's
 * process nor a channel's descriptor, so the descriptor is looked for among this process's own.
 */
public final class LocalPeers {
  public static final long EXITED = 0;

  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");
  private static final int SOL_SOCKET = 1;
  private static final int SO_PEERCRED = 17;

  private final @Nullable MethodHandle getsockopt = getsockopt();
  private Map<Path, Integer> known = peers();

  /**
   * Call it once after each accept, before that connection can be closed.
   *
   * @return a number above 2^32 for the peer's command line. It is {@link #EXITED} for a peer that
   *     has, and there is none for one in another container
   */
  public OptionalLong programOfNewest() {
    Map<Path, Integer> before = known;
    known = peers();
    List<Integer> fresh =
        known.keySet().stream()
            .filter(inode -> !before.containsKey(inode))
            .map(known::get)
            .toList();
    if (fresh.size() != 1) {
      return OptionalLong.empty();
    }
    try {
      byte[] command = Files.readAllBytes(Path.of("/proc/" + fresh.getFirst() + "/cmdline"));
      CRC32C sum = new CRC32C();
      sum.update(command);
      return command.length == 0
          ? OptionalLong.of(EXITED)
          : OptionalLong.of((long) command.length << Integer.SIZE | sum.getValue());
    } catch (IOException _) {
      return ProcessHandle.of(fresh.getFirst()).isEmpty()
          ? OptionalLong.of(EXITED)
          : OptionalLong.empty();
    }
  }

  /** The process at the other end of each socket, by its inode, if that is another and is seen. */
  private Map<Path, Integer> peers() {
    Map<Path, Integer> found = new HashMap<>();
    try (DirectoryStream<Path> links = Files.newDirectoryStream(DESCRIPTORS)) {
      links.forEach(link -> addPeer(link, found));
    } catch (IOException _) {
      // It is not Linux.
    }
    return found;
  }

  private void addPeer(Path link, Map<Path, Integer> found) {
    try {
      Path inode = Files.readSymbolicLink(link);
      int pid = peerOf(Integer.parseInt(String.valueOf(link.getFileName())));
      if (pid > 0 && pid != ProcessHandle.current().pid()) {
        found.put(inode, pid);
      }
    } catch (IOException _) {
      // Another thread has closed it meanwhile.
    }
  }

  /** Returns 0 for anything but a Unix socket. */
  private int peerOf(int descriptor) {
    if (getsockopt == null) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pid = arena.allocate(ValueLayout.JAVA_INT);
      MemorySegment bytes = arena.allocateFrom(ValueLayout.JAVA_INT, Integer.BYTES);
      int status = (int) getsockopt.invokeExact(descriptor, SOL_SOCKET, SO_PEERCRED, pid, bytes);
      return status == 0 ? pid.get(ValueLayout.JAVA_INT, 0) : 0;
    } catch (Throwable e) {
      throw new IllegalStateException("getsockopt cannot be called", e);
    }
  }

  @SuppressWarnings("restricted") // Netty needs native access too.
  private static @Nullable MethodHandle getsockopt() {
    Linker linker;
    try {
      linker = Linker.nativeLinker();
    } catch (UnsupportedOperationException _) {
      return null;
    }
    ValueLayout number = ValueLayout.JAVA_INT;
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("getsockopt"),
        FunctionDescriptor.of(
            number, number, number, number, ValueLayout.ADDRESS, ValueLayout.ADDRESS));
  }
}
