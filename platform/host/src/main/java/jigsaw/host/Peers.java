package jigsaw.host;

import java.util.List;

/**
 * Messages between authenticated nodes, on named topics. A message may be lost, delayed, repeated
 * or reordered, but never altered. Each topic has its own bounded queue for each peer.
 */
public interface Peers {
  int MAX_MESSAGE_BYTES = 8 << 20;

  /** This node's index in the placement. */
  int self();

  /** What operators call the node. */
  default String nameOf(int node) {
    return "n" + (node + 1);
  }

  /** A random number that identifies this run of this node. */
  long incarnation();

  /**
   * Never blocks; any thread may call it, and must not change the bytes afterwards. A node may send
   * to itself.
   *
   * @return false if the message was dropped because the peer is away or its queue is full
   */
  boolean send(int node, String topic, byte[] message);

  /** Delivers the topic's messages on the loop, in place of any earlier receiver. */
  void listen(String topic, Loop loop, Receiver receiver);

  /** Where this node last knew a Raft group to be, even if it has lost its data. */
  default List<Integer> rememberedMembers(String group) {
    return List.of();
  }

  /** Takes one topic's messages. One that it finds malformed is logged and dropped. */
  interface Receiver {
    void receive(int node, long incarnation, byte[] message);
  }
}
