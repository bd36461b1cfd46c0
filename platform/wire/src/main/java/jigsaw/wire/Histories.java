package jigsaw.wire;

/** A node's side of {@link HistoryStamp}s. Any thread may call it. */
public interface Histories {
  /** For a part of a node that runs with no control group. */
  Histories NONE =
      new Histories() {
        @Override
        public HistoryStamp stamp() {
          return HistoryStamp.NONE;
        }

        @Override
        public boolean accountsFor(HistoryStamp known) {
          return true;
        }
      };

  /** The stamp to give out now. */
  HistoryStamp stamp();

  /**
   * False if the stamp is real, and this node knows neither its state nor that it has been lost.
   * Then the node soon catches up, or else the cluster begins a new history and raises the doubt.
   */
  boolean accountsFor(HistoryStamp known);

  /**
   * The {@linkplain HistoryStamp#isProgressToken progress token} to give out now, or {@link
   * HistoryStamp#NONE}.
   */
  default HistoryStamp progressToken() {
    return HistoryStamp.NONE;
  }

  /** An agent shows the last progress token that it was given. */
  default void hearProgressToken(HistoryStamp progressToken) {}

  /** An agent has called with a stamp that was accounted for. */
  default void heardAgent() {}
}
