package jigsaw.host;

import java.util.Arrays;

/**
 * A TLS connection between an agent and a node. Frames arrive whole and in order until it closes,
 * but it may fall silent without closing. Use it only on the loop that it was opened for.
 */
public interface Link {
  int MAX_FRAME_BYTES = 256 << 10;

  /** Never blocks. Frames sent one after another in one task leave together. */
  void send(byte[] frame);

  /** Bytes sent that the socket has not yet taken. */
  long queuedBytes();

  /** Bytes unique to this TLS session and equal at both ends, for an agent to sign. */
  byte[] binding();

  /**
   * While this is on, what arrives does not wake the loop, and may wait for {@link Loop#pollLinks}.
   * Reading many links in one go costs far less. A link that cannot wait ignores it.
   */
  default void setPolled(boolean polled) {}

  /** Closes the link. The handler hears nothing more. */
  void close();

  /** Hears one link, on its loop. A frame that it finds malformed closes the link. */
  interface Handler {
    /** For a dialled link: the node's machine has answered, and the handshake is under way. */
    default void onReached() {}

    void onFrame(byte[] frame);

    /**
     * Takes a frame whose bytes are overwritten once the call has returned. A handler that keeps
     * few of its frames overrides this, and so spares each an array.
     */
    default void onFrame(byte[] bytes, int offset, int length) {
      onFrame(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    /** The link broke, the other end closed it, or it could not be opened. */
    void onClose();
  }
}
