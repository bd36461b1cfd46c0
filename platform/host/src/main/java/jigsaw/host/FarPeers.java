package jigsaw.host;

/**
 * Messages to and from authenticated nodes of other regions, as lossy as those of {@link Peers}. A
 * link opens when it is first used, and closes when it has long been idle.
 */
public interface FarPeers {
  /** For a cluster of one region. */
  FarPeers NONE =
      new FarPeers() {
        @Override
        public boolean send(Address node, String topic, byte[] message) {
          return false;
        }

        @Override
        public void listen(String topic, Loop loop, Receiver receiver) {}
      };

  /** A node's name, which it must prove, and where it listens to other nodes. */
  record Address(String name, String host, int port) {}

  /** As {@link Peers#send}. It also returns false while the link is being opened. */
  boolean send(Address node, String topic, byte[] message);

  /** As {@link Peers#listen}. */
  void listen(String topic, Loop loop, Receiver receiver);

  /** Takes one topic's messages. One that it finds malformed is logged and dropped. */
  interface Receiver {
    void receive(String node, long incarnation, byte[] message);
  }
}
