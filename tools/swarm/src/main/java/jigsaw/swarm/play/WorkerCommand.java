package jigsaw.swarm.play;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command line of a {@link Worker}. */
final class WorkerCommand {
  /** From this many agents, a process is tuned for precision rather than for size. */
  private static final int BUSY_AGENTS = 150;

  private static final List<String> COMMON =
      List.of(
          "-Xlog:disable",
          "-Xlog:all=warning,cds*=off,aot*=off,pagesize=off:stderr",
          "--enable-native-access=ALL-UNNAMED",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "-Dio.netty.leakDetection.level=disabled");
  private static final List<String> BUSY =
      List.of(
          "-XX:+UseZGC",
          "-XX:-ZProactive",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+UseTransparentHugePages",
          "-XX:ThreadPriorityPolicy=1",
          "-XX:JavaPriority1_To_OSPriority=8",
          "-XX:JavaPriority9_To_OSPriority=1",
          "-XX:CompilerThreadPriority=5",
          "-XX:-PrintWarnings",
          // Compile sooner and less deeply, to be done while the agents connect. A window's markers
          // in slow code would make every line late.
          "-XX:Tier4InvocationThreshold=1000",
          "-XX:Tier4MinInvocationThreshold=200",
          "-XX:Tier4CompileThreshold=2000",
          "-XX:Tier4LoadFeedback=30",
          "-XX:FreqInlineSize=70",
          "-XX:InlineSmallCode=600",
          "-XX:MaxInlineLevel=6",
          "-XX:LoopOptsCount=5",
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          "-XX:ConcGCThreads=2",
          "-XX:+AlwaysPreTouch",
          "-XX:MetaspaceSize=128m",
          "-XX:CICompilerCount=2");

  /**
   * Bursts are late by design, so a short pause does no harm. A heap that grows makes a long one.
   */
  private static final List<String> DENSE =
      List.of(
          "-XX:+UseG1GC",
          "-XX:ParallelGCThreads=4",
          "-XX:+AlwaysPreTouch",
          "-XX:MaxTenuringThreshold=0",
          "-XX:+UseTransparentHugePages",
          "-XX:MetaspaceSize=128m");

  private static final List<String> SMALL =
      List.of("-XX:+UseSerialGC", "-Xms16m", "-XX:TieredStopAtLevel=1", "-XX:CICompilerCount=1");

  private WorkerCommand() {}

  static List<String> jvmOptions(FleetLayout layout, boolean light, boolean dense) {
    int agents = layout.agents() / layout.processes();
    List<String> options = new ArrayList<>(COMMON);
    if (light || agents < BUSY_AGENTS) {
      options.addAll(SMALL);
    } else if (dense) {
      int youngMib = Math.max(512, agents / 3);
      options.addAll(DENSE);
      options.addAll(List.of("-Xmn" + youngMib + "m", "-Xms" + 3 * youngMib + "m"));
    } else {
      // Each process plans the whole fleet, whichever part of it is played here.
      int heapMib =
          256 + agents / 10 + layout.agents() * layout.portion().count() / 40 + garbageMib(layout);
      options.addAll(BUSY);
      // A heap that grows would have the agents' threads wait for the kernel's pages.
      options.addAll(List.of("-Xms" + heapMib + "m", "-XX:SoftMaxHeapSize=" + heapMib + "m"));
    }
    String clock = System.getProperty(SharedClock.PROPERTY);
    if (!light && clock != null) {
      options.add("-D" + SharedClock.PROPERTY + "=" + clock);
    }
    String extra = System.getenv("JIGSAW_SWARM_JAVA_OPTIONS");
    if (!light && extra != null && !extra.isBlank()) {
      options.addAll(List.of(extra.strip().split("\\s+", -1)));
    }
    return options;
  }

  /** Each collection makes lines late, so there is room for half a minute of the standard load. */
  private static int garbageMib(FleetLayout layout) {
    long machineMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return (int) Math.min(layout.agents() * 2L / 5, machineMib / 8) / layout.processes();
  }

  static List<String> of(SwarmRun run, int process, List<String> jvmOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Worker.class.getName()));
    command.add(Integer.toString(process));
    command.addAll(run.toArguments());
    return command;
  }
}
