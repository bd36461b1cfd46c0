package jigsaw.evidence.intake;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.rule.OlderAgents;
import jigsaw.core.scope.BriefingUpdate;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.context.StripeContext;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Answers agents that ask how the mission has changed. Asking needs no credit, so its cost is
 * bounded here: a question that comes too soon gets no answer, and the agent asks again.
 */
final class MissionUpdateServer {
  private static final int PAGE_BYTES = 2 << 10;
  private static final int KEPT_MISSION_UPDATES = 16;
  private static final long LEAST_MS_BETWEEN_PAGES = 20;

  /**
   * Encoding is charged several times what it takes: these, and a microsecond for each new byte.
   */
  private static final long MICROS_AN_UPDATE = 300;

  private static final long PLACES_A_MICRO = 20;
  private static final long BURST_MICROS = 200_000;

  record UpdateSpan(int known, int latest) {}

  private record Choice(UpdateSpan span, List<BitSet> places, boolean knowsAllTypes) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Update(UpdateSpan span, byte[] common, byte[] own) {}

  private final StripeContext stripe;
  private final LinkedHashMap<Choice, byte[]> shared = new LinkedHashMap<>();
  private long busyUntilMicros = Long.MIN_VALUE;

  MissionUpdateServer(StripeContext stripe) {
    this.stripe = stripe;
  }

  void answer(Session session, FromAgent.Ask ask, long placementVersion, boolean restored) {
    if (stripe.nowMs() < session.nextPageMs) {
      return;
    }
    session.nextPageMs = stripe.nowMs() + LEAST_MS_BETWEEN_PAGES;
    Mission mission = stripe.mission();
    // After a restore an agent asks from 0, and may know an end that the mission no longer has.
    boolean afresh = ask.changeNumber() == 0 && restored;
    if (ask.changeNumber() >= mission.changeNumber() && !afresh) {
      session.send(new ToAgent.Page(placementVersion, ask, ask.changeNumber(), true, new byte[0]));
      return;
    }
    UpdateSpan span = new UpdateSpan(ask.changeNumber(), mission.changeNumber());
    Update update = session.update;
    if (update == null || !update.span.equals(span)) {
      update = encode(session, span);
    }
    if (update != null) {
      int from = Math.min(ask.offset(), update.common.length);
      int to = Math.min(from + PAGE_BYTES, update.common.length);
      ByteWriter page = new ByteWriter().raw(update.common, from, to - from);
      int skipped = Math.min(ask.offset() - from, update.own.length);
      int taken = Math.min(PAGE_BYTES - page.size(), update.own.length - skipped);
      boolean last = to == update.common.length && skipped + taken == update.own.length;
      session.update = last ? null : update;
      session.send(
          new ToAgent.Page(
              placementVersion,
              ask,
              span.latest,
              last,
              page.raw(update.own, skipped, taken).toBytes()));
    }
  }

  private @Nullable Update encode(Session session, UpdateSpan span) {
    long nowMicros = 1000 * stripe.nowMs();
    if (busyUntilMicros > nowMicros) {
      return null;
    }
    Mission mission = stripe.mission();
    int agent = session.agent.index;
    busyUntilMicros =
        Math.max(busyUntilMicros, nowMicros - BURST_MICROS)
            + MICROS_AN_UPDATE
            + mission.rules().stream().mapToInt(rule -> rule.places().size()).sum()
                / PLACES_A_MICRO;
    BriefingUpdate update = new BriefingUpdate(mission, span.known, agent);
    Supplier<byte[]> places =
        session.knowsAllRuleTypes() ? update::places : () -> update.places(OlderAgents::restate);
    Choice choice = new Choice(span, update.due(), session.knowsAllRuleTypes());
    return new Update(span, common(choice, places), update.roster());
  }

  private byte[] common(Choice choice, Supplier<byte[]> encoding) {
    byte[] bytes = shared.get(choice);
    if (bytes == null) {
      bytes = encoding.get();
      busyUntilMicros += bytes.length;
    }
    shared.putLast(choice, bytes);
    if (shared.size() > KEPT_MISSION_UPDATES) {
      shared.pollFirstEntry();
    }
    return bytes;
  }
}
