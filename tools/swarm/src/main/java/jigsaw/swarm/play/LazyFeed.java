package jigsaw.swarm.play;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import jigsaw.agent.Agent;
import jigsaw.agent.link.Alarm;
import jigsaw.agent.news.WouldBreak;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.rule.Urgency;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Gives an agent its events only when it would act, and then all that are due. In time order each
 * event belongs to another agent, whose state has left the processor's cache, and fetching that is
 * most of what recording costs.
 *
 * <p>The agent sends the same bytes at the same times as if it had been given each event at once.
 * An event waits no longer than the agent would have kept it anyway. Whatever wakes the agent, a
 * timer or a node's message, first brings it up to date, with its clocks {@linkplain RewindingLoop
 * set back}. For that the agent must use this as its loop, and a dialer from {@link #watching}.
 */
final class LazyFeed implements Loop {
  private static final long RETRY_MS = 1;

  /** An event, or with none a sign of life, and the clocks' readings when it was due. */
  private record Waiting(@Nullable Event event, Urgency foreseen, long clockMs, long nanos) {}

  private final RewindingLoop loop;
  private final Delays lateness;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Alarm deadline;
  private @Nullable Agent agent;
  private BooleanSupplier hasRoom = () -> true;
  private UnaryOperator<Event> screen = UnaryOperator.identity();
  private long firstVersion;
  private boolean catchingUp;

  /** Whether the agent may find an event more urgent than was foreseen. */
  private boolean hurried;

  /** The greatest urgency that the deadline allows for, so that most events need not set it. */
  private @Nullable Urgency timedFor;

  /** An event that waited, and proved more urgent than was foreseen, counts in {@code lateness}. */
  LazyFeed(RewindingLoop loop, Delays lateness) {
    this.loop = loop;
    this.lateness = lateness;
    deadline = new Alarm(loop, this::catchUp);
  }

  /** The agent takes events only while {@code spoolHasRoom}. */
  void feed(Agent fed, BooleanSupplier spoolHasRoom) {
    agent = fed;
    hasRoom = spoolHasRoom;
    firstVersion = fed.mission().version();
  }

  /** Puts a position in the place of each action that would break a rule, and tells of it. */
  void refuseBreaches(BiConsumer<Event, WouldBreak> refused) {
    screen =
        event -> {
          WouldBreak breach =
              event.type() == EventType.POSITION ? null : agent().guard().check(event);
          if (breach == null) {
            return event;
          }
          refused.accept(event, breach);
          return Event.position(event.timeMs(), event.latE7(), event.lonE7()).at(event.height());
        };
  }

  Agent agent() {
    return Objects.requireNonNull(agent);
  }

  /** Takes an event that is due now. See {@link Foresight} for its urgency. */
  void record(Event event, Urgency foreseen) {
    if (foreseen == Urgency.NOW && waiting.isEmpty() && hasRoom.getAsBoolean()) {
      recordNow(event);
      review();
    } else {
      take(event, foreseen);
    }
  }

  /** Says that the trace has nothing more up to now. */
  void alive() {
    take(null, Urgency.LATER);
  }

  private void take(@Nullable Event event, Urgency foreseen) {
    boolean prompt = hurried || foreseen == Urgency.NOW;
    waiting.add(
        new Waiting(event, prompt ? Urgency.NOW : foreseen, loop.clockMs(), loop.monotonicNanos()));
    if (prompt) {
      catchUp();
    } else if (timedFor == null || foreseen.compareTo(timedFor) > 0) {
      timedFor = foreseen;
      deadline.ringWithin(Agent.gatherMs(foreseen));
    }
  }

  /** Gives the agent all that waits, as far as its spool has room. */
  void catchUp() {
    if (waiting.isEmpty() || catchingUp) {
      return;
    }
    catchingUp = true;
    while (!waiting.isEmpty() && hasRoom.getAsBoolean()) {
      give(waiting.remove());
    }
    loop.resume();
    catchingUp = false;
    deadline.clear();
    timedFor = null;
    if (!waiting.isEmpty()) {
      deadline.ringWithin(RETRY_MS);
    }
    review();
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  private void give(Waiting next) {
    loop.rewindTo(next.clockMs, next.nanos);
    if (next.event == null) {
      agent().alive();
      return;
    }
    recordNow(next.event);
    if (agent().lastUrgency().compareTo(next.foreseen) > 0) {
      lateness.record(next.clockMs, loop.lagMicros(), 1);
    }
  }

  private void recordNow(Event event) {
    if (agent().record(screen.apply(event)) == null) {
      throw new IllegalStateException(
          agent().rows().latest().name() + " has no room in its spool for the trace");
    }
  }

  /** Foresight knows only the mission's first version. */
  private void review() {
    hurried = agent().isHurried() || agent().mission().version() != firstVersion;
  }

  private void wake(Runnable task) {
    catchUp();
    task.run();
    review();
  }

  /** The same dialer, whose links bring the agent up to date before it hears anything. */
  Dialer watching(Dialer dialer) {
    return new Dialer() {
      @Override
      public Runnable dial(int node, Loop own, Consumer<Link> opened, Link.Handler handler) {
        return dialer.dial(node, own, link -> wake(() -> opened.accept(link)), waking(handler));
      }

      @Override
      public void learn(int node, String name, String host, int port) {
        dialer.learn(node, name, host, port);
      }

      @Override
      public Dialer knowing(long placementVersion) {
        return watching(dialer.knowing(placementVersion));
      }
    };
  }

  private Link.Handler waking(Link.Handler handler) {
    return new Link.Handler() {
      @Override
      public void onReached() {
        wake(handler::onReached);
      }

      @Override
      public void onFrame(byte[] frame) {
        wake(() -> handler.onFrame(frame));
      }

      @Override
      public void onClose() {
        wake(handler::onClose);
      }
    };
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> wake(task));
  }

  @Override
  public Timer schedule(long delayMicros, Runnable task) {
    return loop.schedule(delayMicros, () -> wake(task));
  }

  @Override
  public long wallMs() {
    return loop.wallMs();
  }

  @Override
  public long monotonicNanos() {
    return loop.monotonicNanos();
  }
}
