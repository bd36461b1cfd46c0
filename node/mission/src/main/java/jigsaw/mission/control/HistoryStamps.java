package jigsaw.mission.control;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.wire.Histories;
import jigsaw.wire.HistoryStamp;

/**
 * Gives out this node's {@link HistoryStamp}s, and tells the control group of any that it lacks.
 */
public final class HistoryStamps implements Histories {
  private static final String MAC = "HmacSHA256";

  private record Issued(Configuration of, String secret, HistoryStamp stamp) {}

  private final Control control;
  private final Function<Configuration, String> secrets;
  private final AtomicLong calls = new AtomicLong();
  private volatile Issued issued;

  /** {@code secrets} gives what all nodes know under a configuration, and no agent or reader. */
  public HistoryStamps(Control control, Function<Configuration, String> secrets) {
    this.control = control;
    this.secrets = secrets;
    issued = issue(control.current());
  }

  /**
   * Notes, acknowledgements and moves get no stamp. The whole fleet would have to store each, and
   * their loss changes no verdict.
   */
  public void follow(Configuration next) {
    Configuration last = issued.of;
    if (next.revision() > last.revision()
        && (next.mission().changeNumber() != last.mission().changeNumber()
            || !next.keys().equals(last.keys())
            || !next.plans().equals(last.plans())
            || !next.settings().equals(last.settings())
            || !next.placement().nodes().equals(last.placement().nodes()))) {
      issued = issue(next);
    }
  }

  @Override
  public HistoryStamp stamp() {
    return issued.stamp;
  }

  @Override
  public boolean accountsFor(HistoryStamp known) {
    if (Restores.accountsFor(control.current(), known)
        || !known.equals(sealed(known, issued.secret))) {
      return true;
    }
    control.lacks(new LaterState(known));
    return false;
  }

  @Override
  public void heardAgent() {
    calls.incrementAndGet();
  }

  /** How many agents' calls since the start have shown no state that this node lacks. */
  public long agentsHeard() {
    return calls.get();
  }

  private Issued issue(Configuration configuration) {
    // After a split, the other side gives out the same revisions.
    String secret = secrets.apply(configuration) + configuration.region();
    if (configuration.audit().isEmpty()) {
      return new Issued(configuration, secret, HistoryStamp.NONE);
    }
    int second = HistoryStamp.secondOf(configuration.audit().getLast().atMs());
    HistoryStamp bare =
        new HistoryStamp(Restores.history(configuration), configuration.revision(), second, 0);
    return new Issued(configuration, secret, sealed(bare, secret));
  }

  private static HistoryStamp sealed(HistoryStamp stamp, String secret) {
    HistoryStamp bare = new HistoryStamp(stamp.history(), stamp.revision(), stamp.second(), 0);
    try {
      Mac mac = Mac.getInstance(MAC);
      mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), MAC));
      long seal = ByteBuffer.wrap(mac.doFinal(bare.write(new ByteWriter()).toBytes())).getLong();
      return new HistoryStamp(stamp.history(), stamp.revision(), stamp.second(), seal);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM lacks " + MAC, e);
    }
  }
}
