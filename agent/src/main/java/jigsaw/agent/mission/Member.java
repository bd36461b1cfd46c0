package jigsaw.agent.mission;

import jigsaw.host.Dialer;
import jigsaw.host.Loop;
import jigsaw.wire.keys.SigningKey;
import org.jspecify.annotations.Nullable;

/**
 * One agent of a group: its index in the roster, its key and its radio.
 *
 * @param loop its own view of the group's loop, for a caller that must know when it wakes
 */
public record Member(int agent, SigningKey key, Dialer dialer, @Nullable Loop loop) {
  public Member(int agent, SigningKey key, Dialer dialer) {
    this(agent, key, dialer, null);
  }
}
