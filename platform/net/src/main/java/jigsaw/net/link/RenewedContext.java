package jigsaw.net.link;

import io.netty.handler.ssl.SslContext;
import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.net.NodeIdentity;

/** A TLS context that is built again whenever the node's certificate has been renewed. */
final class RenewedContext implements Supplier<SslContext> {
  private final Supplier<NodeIdentity> identity;
  private final Function<NodeIdentity, SslContext> build;
  private NodeIdentity builtFor;
  private SslContext context;

  RenewedContext(Supplier<NodeIdentity> identity, Function<NodeIdentity, SslContext> build) {
    this.identity = identity;
    this.build = build;
    builtFor = identity.get();
    context = build.apply(builtFor);
  }

  @Override
  public synchronized SslContext get() {
    NodeIdentity latest = identity.get();
    if (!latest.certificate().equals(builtFor.certificate())) {
      context = build.apply(latest);
      builtFor = latest;
    }
    return context;
  }
}
