package jigsaw.cli.doctor;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.cli.doctor.Finding.Check;
import jigsaw.client.NodeFolder;
import jigsaw.client.folder.NodeHeap;
import jigsaw.net.SyncTimes;
import jigsaw.node.http.status.MachineFigures;
import tools.jackson.databind.node.ObjectNode;

/** Measures the machine that the command runs on, for a node that need not be running. */
final class ThisMachine {
  private static final String SUBJECT = "this machine";
  private static final int SYNCS = 50;
  private static final Duration MOST_SYNCING = Duration.ofSeconds(3);
  private static final Pattern HEAP = Pattern.compile("-Xmx(\\d{1,15})([kKmMgGtT]?)");

  /** "Sizing" in docs/cluster/cluster.md allows 70 GB a day for 6,000 agents. */
  private static final long BYTES_PER_AGENT_DAY = 70_000_000_000L / 6000;

  /** What {@code adjtimex} returns while nothing keeps the clock right. */
  private static final int TIME_ERROR = 5;

  /** More than {@code struct timex} takes. All zeros ask for the state, and change nothing. */
  private static final int TIMEX_BYTES = 512;

  private ThisMachine() {}

  /** For a node that would hold that many agents, and keep its data in that folder. */
  static List<Finding> checkFor(int agents, Path folder) throws IOException {
    long heapMib = NodeHeap.mibFor(agents, agents);
    return check(MachineFigures.of(agents, agents, heapMib, List.of(), syncIn(folder)), folder);
  }

  static List<Finding> checkFor(NodeFolder node) throws IOException {
    int fleet = node.mission().agents().size();
    long nodes = node.latestPlacement().nodes().stream().filter(one -> !one.isRevoked()).count();
    int held = NodeHeap.heldOf(fleet, (int) nodes);
    List<String> options =
        Files.readAllLines(node.jvmOptions()).stream()
            .flatMap(line -> Pattern.compile("\\s+").splitAsStream(line.replaceAll("#.*", "")))
            .toList();
    // The data may be on a disk of its own.
    Path disk = Files.isDirectory(node.data()) ? node.data().toRealPath() : node.path();
    ObjectNode figures = MachineFigures.of(fleet, held, heapMibIn(options), options, syncIn(disk));
    if (figures.path("heap_mib").asLong() == 0) {
      // With no -Xmx, Java takes a quarter of the memory.
      figures.put("heap_mib", figures.path("memory_mib").asLong() / 4);
    }
    List<Finding> findings = new ArrayList<>(check(figures, disk));
    findings.add(MachineChecks.jvmOptions(SUBJECT, figures));
    return findings;
  }

  private static List<Finding> check(ObjectNode figures, Path folder) throws IOException {
    List<Finding> findings = new ArrayList<>(MachineChecks.of(SUBJECT, figures));
    long dailyBytes = Math.max(1, figures.path("held_agents").asLong()) * BYTES_PER_AGENT_DAY;
    long freeBytes = Files.getFileStore(folder).getUsableSpace();
    findings.add(disk(new Check("disk", SUBJECT), (double) freeBytes / dailyBytes));
    findings.add(clock(new Check("clock", SUBJECT)));
    return findings;
  }

  /** Only a running node knows how much expires, so this never finds more than a warning. */
  private static Finding disk(Check check, double days) {
    String found =
        "it has room for about %.1f days at 20 events a second, if none expire".formatted(days);
    return days < ClusterChecks.SOME_DAYS
        ? check.warning(found, ClusterChecks.MORE_DISK)
        : check.ok(found);
  }

  /** Java obeys the last {@code -Xmx}. It returns 0 if there is none. */
  static long heapMibIn(List<String> options) {
    long mib = 0;
    for (String option : options) {
      Matcher size = HEAP.matcher(option);
      if (size.matches()) {
        String unit = size.group(2).toLowerCase(Locale.ROOT);
        int shift = unit.isEmpty() ? 0 : 10 * ("kmgt".indexOf(unit) + 1);
        mib = (Long.parseLong(size.group(1)) << shift) >> 20;
      }
    }
    return mib;
  }

  /** Like a journal, it overwrites a file that has its size already. */
  private static SyncTimes syncIn(Path folder) throws IOException {
    SyncTimes times = new SyncTimes();
    Path file = folder.resolve("doctor-" + ProcessHandle.current().pid() + ".tmp");
    // On Linux this option removes the name at once, so not even a kill leaves the file behind.
    try (FileChannel channel =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      long endNanos = System.nanoTime() + MOST_SYNCING.toNanos();
      for (int i = 0; i < SYNCS && System.nanoTime() - endNanos < 0; i++) {
        channel.write(ByteBuffer.allocate(4096), 0);
        long startNanos = System.nanoTime();
        channel.force(false);
        times.add(System.nanoTime() - startNanos);
      }
    } catch (IOException e) {
      throw new IOException(
          "cannot time the disk of " + folder + "; run this as a user who may write there", e);
    }
    return times;
  }

  private static Finding clock(Check check) {
    int state = clockState();
    if (state < 0) {
      return check.notChecked(
          "the system does not say whether its clock is kept right", "See that NTP runs here.");
    }
    return state == TIME_ERROR
        ? check.warning("nothing keeps its clock right", "Run an NTP service, such as chrony.")
        : check.ok("the system says that it is kept right");
  }

  @SuppressWarnings("restricted")
  private static int clockState() {
    Linker linker = Linker.nativeLinker();
    Optional<MemorySegment> adjtimex = linker.defaultLookup().find("adjtimex");
    if (adjtimex.isEmpty()) {
      return -1;
    }
    FunctionDescriptor type = FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment timex = arena.allocate(TIMEX_BYTES, Long.BYTES);
      return (int) linker.downcallHandle(adjtimex.get(), type).invokeExact(timex);
    } catch (Throwable e) {
      throw new IllegalStateException("adjtimex could not be called", e);
    }
  }
}
