package jigsaw.operator.alert;

import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.placement.Restores;
import jigsaw.control.placement.Succession;

/**
 * How these nodes stand to others that have sent alerts in the same name.
 *
 * @param restoredMs when they were last restored or took over, or 0
 * @param forgottenMs until when alerts may have been sent of which they know nothing, or 0
 * @param superseded whether others have taken over from them
 */
record SendersHistory(long restoredMs, long forgottenMs, boolean superseded) {
  static final SendersHistory UNBROKEN = restoredAt(0);

  static SendersHistory restoredAt(long restoredMs) {
    return new SendersHistory(restoredMs, restoredMs, false);
  }

  /** Nodes that were only cut off have gone on sending until they handed over. */
  static SendersHistory of(Configuration now) {
    long restoredMs = Restores.history(now);
    long forgottenMs =
        now.audit().reversed().stream()
            .takeWhile(entry -> restoredMs != 0 && entry.atMs() >= restoredMs)
            .filter(entry -> entry.order().action().equals(Succession.HANDED_OVER))
            .mapToLong(AuditEntry::atMs)
            .findFirst()
            .orElse(restoredMs);
    return new SendersHistory(restoredMs, forgottenMs, Succession.stoppedMs(now).isPresent());
  }
}
