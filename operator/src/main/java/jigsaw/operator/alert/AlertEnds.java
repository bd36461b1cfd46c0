package jigsaw.operator.alert;

import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentAcknowledgements;

/**
 * Says when this node may end the alert for a piece of an incident's news. Other nodes may have
 * sent it, from records that this one lacks, and a lack of records ends nothing.
 */
final class AlertEnds {
  /** News that this node does not know may only be ahead of its feed, but not for this long. */
  private static final long FORGOTTEN_AFTER_MS = 3_600_000;

  private AlertEnds() {}

  /**
   * When it ended, or 0 while it may go on. An earlier episode is over only if evidence or, for the
   * kinds that a note ends, a note has followed it: being replaced is no recovery.
   */
  static long of(String id, Incident incident, long firedMs, AlertInputs news) {
    IncidentAcknowledgements notes = news.acknowledgements();
    int episode = Alert.episodeOf(id);
    boolean unseen = episode > notes.latest(incident).number() && !isForgotten(firedMs, news);
    boolean mayWaitUnheard =
        incident.kind() == Incident.Kind.BLOCKED && !news.unheardShards().isEmpty();
    if (unseen || mayWaitUnheard) {
      return 0;
    }
    long closedMs = notes.closedMs(incident);
    if (closedMs != 0 || episode >= notes.episode(incident)) {
      return closedMs;
    }
    long notedMs = incident.kind().resolves() ? 0 : notes.notedSince(incident, firedMs);
    long returnedMs = incident.course().returnedMs();
    return notedMs == 0 && firedMs < returnedMs ? returnedMs : notedMs;
  }

  /** Whether news that fired then, and that this node still lacks, will never come. */
  static boolean isForgotten(long firedMs, AlertInputs news) {
    return news.judgesAll() && news.nowMs() - firedMs > FORGOTTEN_AFTER_MS;
  }
}
