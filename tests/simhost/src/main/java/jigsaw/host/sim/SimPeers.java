package jigsaw.host.sim;

import java.util.HashMap;
import java.util.Map;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.Loop;
import jigsaw.host.Peers;

/** One process's end of the messages between nodes. */
final class SimPeers implements Peers {
  private record Listener(Loop loop, Receiver receiver) {}

  private final Network network;
  private final SimHost host;
  private final long incarnation;
  private final Map<String, Listener> listeners = new HashMap<>();

  SimPeers(Network network, SimHost host, long incarnation) {
    this.network = network;
    this.host = host;
    this.incarnation = incarnation;
  }

  @Override
  public int self() {
    return host.machine().node();
  }

  @Override
  public long incarnation() {
    return incarnation;
  }

  @Override
  public boolean send(int node, String topic, byte[] message) {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(message.length + " bytes are too many for " + topic);
    }
    return host.alive() && network.send(host, node, topic, message);
  }

  @Override
  public void listen(String topic, Loop loop, Receiver receiver) {
    listeners.put(topic, new Listener(loop, receiver));
  }

  void deliver(SimPeers sender, String topic, byte[] message, long sentMicros) {
    Listener listener = listeners.get(topic);
    if (listener == null) {
      return;
    }
    listener.loop.execute(
        () -> {
          network.handles(topic, sentMicros);
          try {
            listener.receiver.receive(sender.self(), sender.incarnation, message);
          } catch (MalformedException malformed) {
            network.refused(malformed);
          }
        });
  }
}
