package jigsaw.host.sim;

import java.util.List;
import java.util.SplittableRandom;

/** The path that an agent's links share. What it holds up arrives later, as it does over TCP. */
public final class Radio {
  private final Network network;
  private final SplittableRandom random;
  private boolean sends = true;
  private boolean hears = true;
  private int delayMicros = 200;
  private int jitterMicros = 100;

  Radio(Network network, SplittableRandom random) {
    this.network = network;
    this.random = random;
  }

  public boolean isUp() {
    return sends && hears;
  }

  public void up() {
    set(true, true);
  }

  /** Nothing passes either way, and no link is closed. */
  public void jam() {
    set(false, false);
  }

  /** The agent's frames arrive, but nothing reaches it. */
  public void deafen() {
    set(true, false);
  }

  /** Breaks the open links once, with whatever is in flight. */
  public void reset() {
    List.copyOf(network.connections()).forEach(connection -> connection.resetIfOn(this));
  }

  /** The delay each way, and a random extra. */
  public void delay(int newDelayMicros, int newJitterMicros) {
    delayMicros = newDelayMicros;
    jitterMicros = newJitterMicros;
  }

  boolean passes(boolean fromAgent) {
    return fromAgent ? sends : hears;
  }

  long nextDelayMicros() {
    return (long) delayMicros + random.nextInt(jitterMicros + 1);
  }

  byte[] nextBinding() {
    byte[] binding = new byte[32];
    random.nextBytes(binding);
    return binding;
  }

  private void set(boolean nowSends, boolean nowHears) {
    sends = nowSends;
    hears = nowHears;
    network.resumeLinks();
  }
}
