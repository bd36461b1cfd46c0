package jigsaw.agent;

/** How an agent knows the cluster's time. A robot has to estimate it; see {@link Timekeeper}. */
interface ClusterTime {
  /** A trace's events already carry the cluster's time, so there is nothing to estimate. */
  ClusterTime OF_A_TRACE =
      new ClusterTime() {
        @Override
        public boolean isSure() {
          return true;
        }

        @Override
        public boolean wantsSample() {
          return false;
        }

        @Override
        public boolean heard(long clusterMs, long roundTripMs) {
          return true;
        }

        @Override
        public Receipt take(Line line) {
          throw new IllegalStateException("only an agent with a robot's clock takes lines");
        }

        @Override
        public void close() {}
      };

  /** Whether events and markers may be stamped now. */
  boolean isSure();

  /** Whether a node should be asked for its time. */
  boolean wantsSample();

  /** Takes a node's answer, and returns whether the time is sure now. */
  boolean heard(long clusterMs, long roundTripMs);

  /** Takes a line whose times are on the robot's steady clock. */
  Receipt take(Line line);

  void close();
}
