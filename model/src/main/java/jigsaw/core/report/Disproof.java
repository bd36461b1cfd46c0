package jigsaw.core.report;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.LogBase;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;

/**
 * The {@linkplain Exemption exemptions} that one agent's own log has shown to be false. Each counts
 * again once a later row has allowed what was seen, and {@code max_height} also from a fix within
 * it.
 */
public record Disproof(List<Excess> excesses) {
  public static final Disproof NONE = new Disproof(List.of());

  /** Beyond so many, the agent is taken to carry every kind. */
  private static final int MOST_KINDS = 8;

  /** Nothing that may follow a stored one begins with this byte. */
  private static final int PREFIX = 0x5F;

  private static final Exemption[] KEPT = {
    Exemption.KINDS, Exemption.MAX_EMIT, Exemption.MAX_HEIGHT
  };

  /** The latest event that passed a column. There is one for each kind. */
  public record Excess(Exemption exemption, long seq, long timeMs, double amount, String kind) {
    private void write(ByteWriter out) {
      out.choice(exemption).varint(seq).varint(timeMs).float64(amount).text(kind);
    }

    private static Excess read(ByteReader in) {
      return new Excess(
          in.choice(Exemption.values()), in.varint(), in.varint(), in.float64(), in.text());
    }
  }

  /** What held at the end of a log's expired part. */
  public static Disproof of(LogBase base, Mission mission) {
    Disproof found = NONE;
    for (Event carried : base.carriedEvents()) {
      found = found.after(LateRecord.unwrapped(carried), mission, base.agent());
    }
    return found;
  }

  public boolean isEmpty() {
    return excesses.isEmpty();
  }

  /** What holds after the log's next event, or the event that its next late record holds. */
  public Disproof after(EventView event, Mission mission, int agent) {
    AgentSpec row = mission.rosterHistory(agent).at(event.timeMs());
    return event.timeMs() < mission.countsFromMs(agent) ? this : after(event, row, mission);
  }

  /** The same for an event that counts, given the row of its time. */
  public Disproof after(EventView event, AgentSpec row, Mission mission) {
    Disproof next = this;
    for (Exemption exemption : KEPT) {
      double amount = exemption.amountIn(event);
      if (Double.isNaN(amount)) {
        continue;
      }
      String kind = exemption == Exemption.KINDS ? event.label() : "";
      if (!exemption.allows(row, amount, kind, mission)) {
        next = next.with(new Excess(exemption, event.seq(), event.timeMs(), amount, listed(kind)));
      } else if (exemption == Exemption.MAX_HEIGHT && event.hasFix() && !next.isEmpty()) {
        next = next.without(exemption, kind, event.timeMs());
      }
    }
    return next;
  }

  private String listed(String kind) {
    return excesses.size() < MOST_KINDS || has(Exemption.KINDS, kind) ? kind : "";
  }

  private boolean has(Exemption exemption, String kind) {
    return excesses.stream().anyMatch(one -> one.exemption == exemption && one.kind.equals(kind));
  }

  private Disproof with(Excess added) {
    Disproof rest = without(added.exemption, added.kind, added.timeMs);
    if (rest.has(added.exemption, added.kind)) {
      return this;
    }
    List<Excess> all = new ArrayList<>(rest.excesses);
    all.add(added);
    return new Disproof(List.copyOf(all));
  }

  private Disproof without(Exemption exemption, String kind, long throughMs) {
    return new Disproof(
        excesses.stream()
            .filter(
                one ->
                    one.exemption != exemption || !one.kind.equals(kind) || one.timeMs > throughMs)
            .toList());
  }

  /** What is left of the limits that the roster gives the agent from that time on. */
  public AgentSpec widen(AgentSpec limits, Mission mission, int agent, long fromMs) {
    for (Excess one : excesses) {
      AgentSpec since = mission.rosterHistory(agent).loosestDuring(one.timeMs, fromMs);
      // No order brings a drone down, so for a height only the present limit has a say.
      AgentSpec stated = one.exemption == Exemption.MAX_HEIGHT ? limits : since;
      if (!one.exemption.allows(stated, one.amount, one.kind, mission)) {
        limits = one.exemption.dropFrom(limits, one.kind, mission);
      }
    }
    return limits;
  }

  /** The events that show it. */
  public LongStream seqs() {
    return excesses.stream().mapToLong(Excess::seq);
  }

  /** An empty one takes no room. */
  public void write(ByteWriter out) {
    if (!isEmpty()) {
      out.u8(PREFIX).list(excesses, Excess::write);
    }
  }

  public static Disproof read(ByteReader in) {
    return in.skipIfNext(PREFIX) ? new Disproof(List.copyOf(in.list(Excess::read))) : NONE;
  }
}
