package jigsaw.core.change;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import jigsaw.core.geo.Geo;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import org.jspecify.annotations.Nullable;

/**
 * Stands agents down and resumes them. Each way throws {@link IllegalArgumentException}, with the
 * cause, if it cannot be done.
 *
 * @param changeMs when the new version comes into force
 * @param fromMs when the order applies, if that is later. So one for tomorrow holds up no other
 *     change
 */
public record StandDownChanges(Mission current, long changeMs, long fromMs) {
  /**
   * Takes back a resume that has not come by then. An agent that is stood down already is passed
   * over.
   */
  public Optional<Amendment> standDown(List<Integer> agents) {
    MissionDraft draft = new MissionDraft(current);
    long edgeMs = edgeMs();
    for (int agent : logsOf(agents, draft, edgeMs)) {
      List<StandDown> all = current.service(agent).standDowns().all();
      StandDown last = all.isEmpty() ? null : all.getLast();
      if (last == null || last.untilMs() < edgeMs) {
        set(draft, agent, all.size(), StandDown.from(edgeMs));
      } else if (last.isResumed() || edgeMs < last.fromMs()) {
        // All that was planned for later gives way.
        int kept = (int) all.stream().filter(one -> one.untilMs() < edgeMs).count();
        set(draft, agent, kept, StandDown.from(Math.min(edgeMs, all.get(kept).fromMs())));
      } else {
        continue;
      }
      draft.note(
          "- agent %s: stood down from %s".formatted(nameOf(agent), Instant.ofEpochMilli(edgeMs)));
    }
    return finish(draft);
  }

  /**
   * An agent that serves by then is passed over.
   *
   * @param baseOf where an agent resumes, or null if it could be anywhere. Its time is not read
   */
  public Optional<Amendment> resume(List<Integer> agents, IntFunction<@Nullable Fix> baseOf) {
    MissionDraft draft = new MissionDraft(current);
    long edgeMs = edgeMs();
    for (int agent : logsOf(agents, draft, edgeMs)) {
      List<StandDown> all = current.service(agent).standDowns().all();
      if (all.isEmpty() || all.getLast().untilMs() <= edgeMs) {
        continue;
      }
      StandDown last = all.getLast();
      if (last.isResumed()) {
        throw new IllegalArgumentException(
            "%s is to resume at %s; stand it down first to take that back"
                .formatted(nameOf(agent), Instant.ofEpochMilli(last.untilMs())));
      }
      // Shards have cut its stays there already, so a stand-down cannot be taken back.
      if (last.fromMs() > edgeMs) {
        throw new IllegalArgumentException(
            "%s is stood down only from %s; give a later --from"
                .formatted(nameOf(agent), Instant.ofEpochMilli(last.fromMs())));
      }
      long untilMs = Math.max(edgeMs, last.fromMs() + current.windowMs());
      Fix at = baseOf.apply(agent);
      Fix base = at == null ? null : new Fix(untilMs, at.latE7(), at.lonE7(), at.radiusM());
      ServicePeriod service = current.service(agent);
      if (service.earlierLog() != ServicePeriod.FIRST_LOG && untilMs <= service.joinsMs()) {
        // The pause is over before this log begins, at a base of its own.
        draft.setService(
            agent, service.with(service.standDowns().continued(all.size() - 1, List.of())));
        draft.note("= agent %s: its new log begins as it was to".formatted(nameOf(agent)));
        continue;
      }
      set(draft, agent, all.size() - 1, new StandDown(last.fromMs(), untilMs, base));
      draft.note(
          "+ agent %s: resumed from %s, %s"
              .formatted(nameOf(agent), Instant.ofEpochMilli(untilMs), where(base)));
    }
    return finish(draft);
  }

  private long edgeMs() {
    return Amendment.changeEdge(current, Math.max(changeMs, fromMs));
  }

  private List<Integer> logsOf(List<Integer> agents, MissionDraft draft, long edgeMs) {
    agents.forEach(agent -> requireInService(agent, edgeMs));
    return agents.stream().flatMap(agent -> draft.logsFrom(agent, edgeMs).stream()).toList();
  }

  private void requireInService(int agent, long edgeMs) {
    ServicePeriod service = current.service(agent);
    if (current.isGuest(agent)) {
      throw new IllegalArgumentException(
          nameOf(agent) + " is homed in " + current.homeOfAgent(agent));
    }
    if (service.lost() || service.isOverBy(edgeMs)) {
      throw new IllegalArgumentException(
          nameOf(agent) + " is retired or lost, and only 'jigsaw agent reenrol' brings it back");
    }
  }

  private void set(MissionDraft draft, int agent, int kept, StandDown last) {
    ServicePeriod service = current.service(agent);
    draft.setService(agent, service.with(service.standDowns().continued(kept, List.of(last))));
  }

  private Optional<Amendment> finish(MissionDraft draft) {
    return draft.isUnchanged()
        ? Optional.empty()
        : Optional.of(draft.finish(Amendment.changeEdge(current, changeMs)));
  }

  private String nameOf(int agent) {
    return current.agents().get(agent).name();
  }

  private static String where(@Nullable Fix base) {
    return base == null
        ? "anywhere until its next fix"
        : "within %s m of %s, %s"
            .formatted(base.radiusM(), base.latE7() / Geo.DEGREE, base.lonE7() / Geo.DEGREE);
  }
}
