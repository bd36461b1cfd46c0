package jigsaw.swarm.generate;

import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import jigsaw.core.spec.Mission;
import jigsaw.files.TraceSource;

/** A generated mission and its trace. */
public final class Scenario {
  public Scenario(Workload workload) {}

  public Workload workload() {
    throw new UnsupportedOperationException();
  }

  public Mission mission() {
    throw new UnsupportedOperationException();
  }

  public List<Planted> planted() {
    throw new UnsupportedOperationException();
  }

  public List<Outage> outages() {
    throw new UnsupportedOperationException();
  }

  public TraceSource trace() {
    throw new UnsupportedOperationException();
  }

  public TraceSource trace(IntPredicate agents) {
    throw new UnsupportedOperationException();
  }

  public Path writeMission(Path folder) {
    throw new UnsupportedOperationException();
  }

  public long writeTrace(Path file) {
    throw new UnsupportedOperationException();
  }
}
