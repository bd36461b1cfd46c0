package jigsaw.gateway;

import java.util.HashMap;
import java.util.Map;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.Loop;

/**
 * Gives all of a gateway's groups the same thread for the same job, since every addition to the
 * roster makes another group. A group names a worker by its own folder, a dash and the job.
 */
final class SharedWorkers extends Forwarding.ToHost {
  private final Map<String, Loop> byJob = new HashMap<>();

  SharedWorkers(Host host) {
    super(host);
  }

  @Override
  public Loop newWorker(String name) {
    return byJob.computeIfAbsent(jobOf(name), super::newWorker);
  }

  @Override
  public Loop newBackgroundWorker(String name) {
    return byJob.computeIfAbsent(jobOf(name), super::newBackgroundWorker);
  }

  private static String jobOf(String name) {
    return "gateway" + name.substring(name.lastIndexOf('-'));
  }
}
