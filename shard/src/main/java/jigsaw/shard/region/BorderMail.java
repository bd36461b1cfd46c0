package jigsaw.shard.region;

import java.util.List;
import java.util.concurrent.Executor;
import jigsaw.core.change.MissionItem;
import jigsaw.schema.border.BorderLetter;

/**
 * How a shard's leader reaches other regions. A message may be lost, delayed, repeated or
 * reordered.
 */
public interface BorderMail {
  List<String> otherRegions();

  /** Any of them passes a message on to the leader that it is for. */
  List<Integer> nodesOf(String region);

  /** Never blocks. A {@code backlog} keeps out of the way of other messages. */
  void send(String region, int node, BorderLetter message, boolean backlog);

  /**
   * An agent has been outside its bound, so this region must hold an agent or a place of that one.
   * Call it again for as long as the name has not come.
   *
   * @param fromMs for a place, from when it must be folded
   */
  void want(String region, MissionItem name, long fromMs);

  /** The same, but each message leaves only when the executor runs it. */
  default BorderMail sentBy(Executor sender) {
    BorderMail direct = this;
    return new BorderMail() {
      @Override
      public List<String> otherRegions() {
        return direct.otherRegions();
      }

      @Override
      public List<Integer> nodesOf(String region) {
        return direct.nodesOf(region);
      }

      @Override
      public void send(String region, int node, BorderLetter message, boolean backlog) {
        sender.execute(() -> direct.send(region, node, message, backlog));
      }

      @Override
      public void want(String region, MissionItem name, long fromMs) {
        sender.execute(() -> direct.want(region, name, fromMs));
      }
    };
  }
}
