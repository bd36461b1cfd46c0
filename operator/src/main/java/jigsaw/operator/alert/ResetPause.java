package jigsaw.operator.alert;

import java.util.Optional;
import jigsaw.operator.incident.Incident;

/** Says when a sender may end the alerts that a restore has made it forget, and which of them. */
final class ResetPause {
  /** So that agents can send their lost events again, and outages can be found again. */
  static final long PAUSE_MS = 30_000;

  enum Scope {
    /** Only those of a {@link MonitorFault}, on which no agent's evidence bears. */
    FAULTS,
    ALL
  }

  private Optional<Scope> judged = Optional.empty();
  private long sinceMs;

  /** What has been judged again for the whole pause. Ask at each round while some end is owed. */
  Optional<Scope> passed(AlertInputs news) {
    Optional<Scope> now =
        news.judgesAll()
            ? Optional.of(awaitsTheLostTime(news) ? Scope.FAULTS : Scope.ALL)
            : Optional.empty();
    if (!now.equals(judged)) {
      judged = now;
      sinceMs = news.nowMs();
    }
    long waitedMs = news.nowMs() - Math.max(sinceMs, news.history().forgottenMs());
    return judged.filter(_ -> waitedMs >= PAUSE_MS);
  }

  /** Nothing is owed, so the next end that is gets a pause of its own. */
  void rest() {
    judged = Optional.empty();
  }

  /** Whether evidence is awaited that could show a forgotten incident again. */
  private static boolean awaitsTheLostTime(AlertInputs news) {
    return news.incidents().stream()
        .anyMatch(
            one ->
                one.kind() == Incident.Kind.BLOCKED
                    && one.resolvedMs() == 0
                    && !one.isMerged()
                    && one.fromMs() <= news.history().forgottenMs());
  }
}
