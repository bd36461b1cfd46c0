package jigsaw.regions.growth;

import java.util.List;
import jigsaw.control.Control;
import jigsaw.host.Loop;
import jigsaw.host.Peers;

/**
 * A node's peers, deaf to any that {@linkplain Control#mayHaveParted may be} of another region by
 * now.
 */
public record OwnSide(Peers all, Control control) implements Peers {
  @Override
  public int self() {
    return all.self();
  }

  @Override
  public String nameOf(int node) {
    return all.nameOf(node);
  }

  @Override
  public long incarnation() {
    return all.incarnation();
  }

  @Override
  public boolean send(int node, String topic, byte[] message) {
    return all.send(node, topic, message);
  }

  @Override
  public void listen(String topic, Loop loop, Peers.Receiver receiver) {
    all.listen(
        topic,
        loop,
        (node, incarnation, message) -> {
          if (!control.mayHaveParted(node)) {
            receiver.receive(node, incarnation, message);
          }
        });
  }

  @Override
  public List<Integer> rememberedMembers(String group) {
    return all.rememberedMembers(group);
  }
}
