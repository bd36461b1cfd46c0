package jigsaw.node;

import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.client.NodeFolder;
import jigsaw.files.text.InputException;
import jigsaw.host.Loop;
import jigsaw.net.NodeIdentity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's certificate and key, as last found in its folder. Any thread may ask. */
final class IdentityWatch implements Supplier<NodeIdentity> {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityWatch.class);
  private static final long LOOK_EVERY_MICROS = 5_000_000;

  private final NodeFolder folder;
  private volatile NodeIdentity current;

  IdentityWatch(NodeFolder folder) {
    this.folder = folder;
    current = folder.identity();
  }

  @Override
  public NodeIdentity get() {
    return current;
  }

  void watch(Loop loop, Consumer<NodeIdentity> renewed) {
    try {
      NodeIdentity found = folder.identity();
      if (!found.certificate().equals(current.certificate())) {
        current = found;
        renewed.accept(found);
        LOG.info("Using the certificate {}", found.certificate().getSerialNumber().toString(16));
      }
    } catch (InputException e) {
      LOG.warn("Keeping the present certificate: {}", e.getMessage());
    }
    loop.schedule(LOOK_EVERY_MICROS, () -> watch(loop, renewed));
  }
}
