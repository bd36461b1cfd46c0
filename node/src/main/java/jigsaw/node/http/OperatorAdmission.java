package jigsaw.node.http;

import java.nio.channels.SelectableChannel;
import jigsaw.net.ResourceGuard;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.util.IO;

/** Closes an HTTP connection for which the node has no room. */
final class OperatorAdmission implements SelectorManager.AcceptListener {
  @Override
  public void onAccepting(SelectableChannel channel) {
    if (!ResourceGuard.ofProcess().admits(ResourceGuard.Caller.OPERATOR)) {
      IO.close(channel);
    }
  }
}
