package jigsaw.net;

import io.netty.channel.Channel;
import java.net.SocketAddress;

/** A relay in the caller's own process, which is reached without a socket. */
@SuppressWarnings("serial")
public abstract class InProcessAddress extends SocketAddress {
  /** A new channel, which is neither registered nor connected. */
  public abstract Channel newChannel();
}
