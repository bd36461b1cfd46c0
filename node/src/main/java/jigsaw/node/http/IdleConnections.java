package jigsaw.node.http;

import java.time.Duration;
import jigsaw.net.ResourceGuard;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.IdleTimeout;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.util.component.AbstractLifeCycle;

/**
 * Closes idle HTTP connections while the node is short of files. Otherwise a client that leaks them
 * would keep agents and other operators out until they timed out.
 */
final class IdleConnections extends AbstractLifeCycle {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A client on a slow link may need this long for a step of its handshake. */
  private static final long IDLE_MS = 3000;

  private final Connector connector;

  IdleConnections(Connector connector) {
    this.connector = connector;
  }

  @Override
  protected void doStart() {
    scheduleCheck();
  }

  private void scheduleCheck() {
    connector.getScheduler().schedule(this::check, CHECK_INTERVAL);
  }

  private void check() {
    if (!isRunning()) {
      return;
    }
    scheduleCheck();
    if (ResourceGuard.ofProcess().isShortOfFiles()) {
      connector.getConnectedEndPoints().stream()
          .filter(IdleConnections::isIdle)
          .forEach(EndPoint::close);
    }
  }

  /** One on which the node is preparing or sending an answer does not wait to read. */
  private static boolean isIdle(EndPoint connection) {
    return connection.isFillInterested()
        && connection instanceof IdleTimeout timer
        && timer.getIdleFor() >= IDLE_MS;
  }
}
