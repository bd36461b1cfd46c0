package jigsaw.shard.region;

import java.util.List;
import jigsaw.schema.border.BorderEcho;
import jigsaw.schema.border.BorderLetter;

/**
 * The leader of one shard of another region, as a leader here knows it. Messages go to its node
 * while it shows that they arrive, and otherwise to each node of its region in turn.
 */
final class RemoteLeader {
  /** Each side writes at least this often. */
  static final long BEAT_MS = 400;

  private static final long SILENCE_MS = 3 * BEAT_MS;

  /** A way round by another node is given up after this long, to try the direct one again. */
  private static final long DETOUR_MS = 60_000;

  private static final int NOBODY = -1;

  final String region;
  final int shard;
  final LagMeter lag = new LagMeter();
  private final Crossing.Tenure self;
  private final BorderMail mail;

  private int leader = NOBODY;
  private int via = NOBODY;
  private long chosenMs;
  private BorderEcho echo = BorderEcho.getDefaultInstance();
  private long heardSerial;
  private long echoedSentMs;
  private long answeredMs;
  private long sentMs;
  private long roundTripMs;

  /** The least that its region's time was behind this one's, as it last got a message. */
  private long leastLagMs;

  RemoteLeader(String region, int shard, Crossing.Tenure self, BorderMail mail) {
    this.region = region;
    this.shard = shard;
    this.self = self;
    this.mail = mail;
    sentMs = self.steadyMs() - BEAT_MS;
    answeredMs = self.steadyMs() - SILENCE_MS;
    chosenMs = answeredMs;
  }

  /** Returns false if a later message has overtaken it. */
  boolean hear(int node, BorderLetter message) {
    if (message.getSpell() == echo.getSpell() && message.getSerial() <= heardSerial) {
      return false;
    }
    heardSerial = message.getSerial();
    echo =
        BorderEcho.newBuilder()
            .setSpell(message.getSpell())
            .setSentMs(message.getSentMs())
            .setHeardMs(self.timeMs())
            .build();
    if (node != leader || self.steadyMs() - chosenMs > DETOUR_MS) {
      leader = node;
      choose(node);
    }

    BorderEcho theirs = message.getEcho();
    if (theirs.getSpell() == self.number() && theirs.getSentMs() != echoedSentMs) {
      echoedSentMs = theirs.getSentMs();
      leastLagMs = theirs.getSentMs() - theirs.getHeardMs();
      answeredMs = self.steadyMs();
      long heldMs = message.getSentMs() - theirs.getHeardMs();
      roundTripMs = Math.clamp(self.timeMs() - theirs.getSentMs() - heldMs, 0, SILENCE_MS);
    }
    if (hasComparedClocks()) {
      lag.take(message, self, leastLagMs, roundTripMs);
    }
    return true;
  }

  /** Whether messages have lately passed both ways. */
  boolean answers() {
    return self.steadyMs() - answeredMs < SILENCE_MS + roundTripMs;
  }

  boolean hasComparedClocks() {
    return echoedSentMs != 0;
  }

  long roundTripMs() {
    return roundTripMs;
  }

  boolean isOwedAMessage() {
    return self.steadyMs() - sentMs >= BEAT_MS;
  }

  void send(BorderLetter.Builder message, boolean backlog) {
    List<Integer> nodes = answers() ? List.of() : mail.nodesOf(region);
    if (!nodes.isEmpty() && self.steadyMs() - chosenMs >= BEAT_MS + roundTripMs) {
      choose(nodes.get((nodes.indexOf(via) + 1) % nodes.size()));
    }
    sentMs = backlog ? sentMs : self.steadyMs();
    message
        .setToShard(shard)
        .setFromShard(self.shard())
        .setSpell(self.number())
        .setSerial(self.nextSerial())
        .setSentMs(self.timeMs())
        .setSteps(self.steps())
        .setEcho(echo);
    // A message that bears no time would pass for one from a clock that is decades behind.
    if (via != NOBODY && message.getSentMs() != 0) {
      mail.send(region, via, message.build(), backlog);
    }
  }

  private void choose(int node) {
    via = node;
    chosenMs = self.steadyMs();
  }
}
