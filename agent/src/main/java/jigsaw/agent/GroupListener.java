package jigsaw.agent;

/** Hears a group's agents, on their loop. It must not block. */
public interface GroupListener {
  /** These events are durable on two machines. After a restart some may be reported again. */
  default void acknowledged(int agent, long firstSeq, long lastSeq) {}

  /** Something that needs a person. */
  void trouble(Trouble trouble);
}
