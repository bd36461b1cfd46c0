package jigsaw.control;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.placement.LaterState;
import jigsaw.control.placement.Restores;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.wire.Histories;
import jigsaw.wire.HistoryStamp;

/**
 * Gives out this node's {@link HistoryStamp}s, and tells the control group of any that it lacks.
 */
public final class HistoryStamps implements Histories {
  private static final String MAC = "HmacSHA256";

  private record Issued(Configuration of, String secret, HistoryStamp stamp) {}

  /** This node's way to the shards. Any thread may call it. */
  public interface Shards {
    /** By shard of which this node is a member, the time for a progress token, or 0. */
    Map<Integer, Long> progressTokensMs();

    void showProgressToken(int shard, HistoryStamp progressToken);
  }

  private final Control control;
  private final Shards shards;
  private final Function<Configuration, String> secrets;
  private final AtomicLong calls = new AtomicLong();
  private volatile Issued issued;
  private volatile HistoryStamp progressToken = HistoryStamp.NONE;

  /** {@code secrets} gives what all nodes know under a configuration, and no agent or reader. */
  public HistoryStamps(Control control, Shards shards, Function<Configuration, String> secrets) {
    this.shards = shards;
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
  public HistoryStamp progressToken() {
    List<Map.Entry<Integer, Long>> times = List.copyOf(shards.progressTokensMs().entrySet());
    long latestMs = times.stream().mapToLong(Map.Entry::getValue).max().orElse(0);
    if (latestMs > 0) {
      Map.Entry<Integer, Long> turn = times.get((int) (latestMs / 1000 % times.size()));
      if (turn.getValue() != progressToken.givenMs()) {
        Issued now = issued;
        progressToken =
            sealedFor(
                turn.getKey(),
                new HistoryStamp(now.stamp.history(), 0, HistoryStamp.secondOf(turn.getValue()), 0),
                now);
      }
    }
    return progressToken;
  }

  @Override
  public void hearProgressToken(HistoryStamp shown) {
    Issued now = issued;
    if (shown.isProgressToken() && shown.history() == now.stamp.history()) {
      IntStream.range(0, control.current().placement().shardCount())
          .filter(shard -> shown.equals(sealedFor(shard, shown, now)))
          .forEach(shard -> shards.showProgressToken(shard, shown));
    }
  }

  private static HistoryStamp sealedFor(int shard, HistoryStamp progressToken, Issued by) {
    return sealed(progressToken, by.secret + " shard " + shard);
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
