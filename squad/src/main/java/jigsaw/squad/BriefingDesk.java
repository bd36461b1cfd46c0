package jigsaw.squad;

import java.util.LinkedHashMap;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Briefing;
import jigsaw.core.spec.Mission;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Answers agents that ask how the mission has changed. Asking needs no credit, so its cost is
 * bounded here: a question that comes too soon gets no answer, and the agent asks again.
 */
final class BriefingDesk {
  private static final int PAGE_BYTES = 2 << 10;
  private static final int KEPT_BRIEFINGS = 4;
  private static final long LEAST_MS_BETWEEN_PAGES = 20;
  private static final long LEAST_MS_BETWEEN_ENCODINGS = 100;

  private record Editions(int known, int latest) {}

  private final StripeContext stripe;
  private final LinkedHashMap<Editions, byte[]> forAll = new LinkedHashMap<>();
  private long nextEncodingMs = Long.MIN_VALUE;

  BriefingDesk(StripeContext stripe) {
    this.stripe = stripe;
  }

  void answer(Session session, FromAgent.Ask ask, long placementVersion) {
    if (stripe.nowMs() < session.nextPageMs) {
      return;
    }
    session.nextPageMs = stripe.nowMs() + LEAST_MS_BETWEEN_PAGES;
    Mission mission = stripe.mission();
    if (ask.edition() >= mission.edition()) {
      session.send(new ToAgent.Page(placementVersion, ask, ask.edition(), true, new byte[0]));
      return;
    }
    byte[] common = forAll(new Editions(ask.edition(), mission.edition()));
    if (common != null) {
      int from = Math.min(ask.offset(), common.length);
      int to = Math.min(from + PAGE_BYTES, common.length);
      ByteWriter page = new ByteWriter().raw(common, from, to - from);
      boolean last = false;
      if (to == common.length) {
        byte[] own = Briefing.forAgent(mission, ask.edition(), session.agent.index);
        int skipped = Math.min(ask.offset() - from, own.length);
        int taken = Math.min(PAGE_BYTES - page.size(), own.length - skipped);
        page.raw(own, skipped, taken);
        last = skipped + taken == own.length;
      }
      session.send(
          new ToAgent.Page(placementVersion, ask, mission.edition(), last, page.toBytes()));
    }
  }

  private byte @Nullable [] forAll(Editions editions) {
    if (!forAll.containsKey(editions) && stripe.nowMs() >= nextEncodingMs) {
      nextEncodingMs = stripe.nowMs() + LEAST_MS_BETWEEN_ENCODINGS;
      forAll.put(editions, Briefing.forAll(stripe.mission(), editions.known));
      if (forAll.size() > KEPT_BRIEFINGS) {
        forAll.pollFirstEntry();
      }
    }
    return forAll.get(editions);
  }
}
