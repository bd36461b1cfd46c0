package jigsaw.gateway.vda5050;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.agent.Line;
import jigsaw.agent.RelayedInput;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.OnlyAction;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.gateway.vda5050.ActionRun.Meaning;
import jigsaw.gateway.vda5050.State.Status;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Follows one vehicle's states. A state is a snapshot, so what happened is read from how it differs
 * from the one before. Each state becomes these lines of one numbered source, in this order:
 *
 * <ol>
 *   <li>a blind from the state before, if something may have gone unrecorded since;
 *   <li>for each action that counts now, a blind that hides only that action, since it may have
 *       happened anywhere since the state before;
 *   <li>the vehicle's position;
 *   <li>an event for each listed action that has begun.
 * </ol>
 *
 * <p>All that it remembers is stored with those lines, so a restart counts nothing again.
 */
public final class VehicleStates {
  private static final String SOURCE = "vda5050";
  private static final String STATES = "vda5050/state";
  private static final int MEMO_VERSION = 1;

  /** The message is no state that can be understood, and has changed nothing. */
  public static final class UnreadableException extends Exception {
    private static final long serialVersionUID = 1;

    UnreadableException(String cause) {
      super(cause);
    }
  }

  private final RelayedInput input;
  private final Plant plant;
  private final Supplier<Mission> mission;
  private final Consumer<String> remarks;

  /** By actionId, which has a line break added for each earlier entry of the same id. */
  private Map<String, ActionRun> actions = new LinkedHashMap<>();

  /**
   * The last state's fix, at the earliest time that it can have had. It is null before the first.
   */
  private @Nullable Event before;

  private long headerId;
  private long lastNumber;

  /** Whether a fix since the last state has been far from that state's. */
  private boolean strayed;

  /** It tells {@code remarks} what the gateway's file should probably say otherwise. */
  public VehicleStates(
      RelayedInput input, Plant plant, Supplier<Mission> mission, Consumer<String> remarks) {
    this.input = input;
    this.plant = plant;
    this.mission = mission;
    this.remarks = remarks;
    if (input.memo().length > 0) {
      restore(new ByteReader(input.memo()));
    }
  }

  public void takeState(byte[] message, long arrivedMs) throws UnreadableException {
    State state = parse(() -> State.read(message, plant, remarks));
    Event fix = state.fix();
    if (input.isRepeat(STATES, state.headerId(), message)) {
      return;
    }
    Event last = before;
    boolean follows = last != null && state.headerId() == (headerId + 1) % State.HEADER_IDS;
    if (last != null && !follows && state.headerId() <= headerId && fix.timeMs() <= last.timeMs()) {
      // It has been overtaken, and its actions must not be taken to begin again.
      input.lose(fix.timeMs(), arrivedMs);
      return;
    }
    Findings findings = new Findings(last, follows, fix);
    noteWay(fix);
    compare(state.actions(), findings);
    List<Line> lines = findings.lines();
    boolean isAhead = fix.timeMs() > arrivedMs && !input.isOnTime(fix.timeMs(), arrivedMs);
    long sinceMs = last == null ? 0 : last.timeMs();
    before = fix.stamped(0, isAhead ? sinceMs : Math.max(sinceMs, fix.timeMs()));
    headerId = state.headerId();
    strayed = false;
    store();
    input.take(lines, arrivedMs);
  }

  public void takeVisualization(byte[] message, long arrivedMs) throws UnreadableException {
    Event fix = parse(() -> State.readFix(message, plant, remarks)).orElse(null);
    if (fix != null && before != null && fix.timeMs() > before.timeMs()) {
      if (noteWay(fix)) {
        store();
      }
      var _ = input.takeExtraFix(SOURCE, fix, arrivedMs);
    }
  }

  private static <T> T parse(Supplier<T> reading) throws UnreadableException {
    try {
      return reading.get();
    } catch (JacksonException e) {
      throw new UnreadableException("not valid JSON: " + Json.cause(e));
    } catch (IllegalArgumentException e) {
      throw new UnreadableException(String.valueOf(e.getMessage()));
    }
  }

  /** Notes what the vehicle has left behind by that fix, and returns whether that is news. */
  private boolean noteWay(Event fix) {
    boolean news = !strayed && before != null && !isNear(before, fix);
    strayed |= news;
    for (Map.Entry<String, ActionRun> action : actions.entrySet()) {
      Event counted = action.getValue().counted();
      if (counted != null
          && (!isNear(counted, fix)
              || fix.timeMs() - counted.timeMs() > mission.get().windowMs())) {
        action.setValue(action.getValue().outgrown());
        news = true;
      }
    }
    return news;
  }

  private boolean isNear(Event one, Event other) {
    return one.hasFix()
        && other.hasFix()
        && Geo.distanceM(one.latE7(), one.lonE7(), other.latE7(), other.lonE7())
            <= mission.get().tolerance().fixM();
  }

  private void compare(List<State.Action> listed, Findings findings) {
    Map<String, ActionRun> now = new LinkedHashMap<>();
    for (State.Action action : listed) {
      String key = action.id();
      while (now.containsKey(key)) {
        key += "\n";
      }
      ActionRun run = takeRun(key, action.type(), findings);
      boolean mayCount = plant.eventOf(run.type()) != null && findings.mayCount(action.status());
      ActionRun.Step step = run.next(action.status(), findings.fix, mayCount);
      findings.add(run.type(), step.meaning());
      now.put(key, step.run());
    }
    actions.values().forEach(gone -> findings.add(gone.type(), gone.leaveMeaning()));
    actions = now;
  }

  /** Takes what is known of that action out of the last list. Another type is another action. */
  private ActionRun takeRun(String key, String type, Findings findings) {
    ActionRun run = actions.remove(key);
    if (run != null && (type.isEmpty() || run.type().isEmpty() || run.type().equals(type))) {
      return type.isEmpty() ? run : run.typed(type);
    }
    if (run != null) {
      findings.add(run.type(), run.leaveMeaning());
    }
    return ActionRun.unseen(type);
  }

  /** What one state shows of the time since the state before. */
  private final class Findings {
    private final @Nullable Event last;
    private final boolean follows;
    private final Event fix;
    private final List<Event> counted = new ArrayList<>(0);
    private @Nullable Concerns doubted;

    Findings(@Nullable Event last, boolean follows, Event fix) {
      this.last = last;
      this.follows = follows;
      this.fix = fix;
      doubted = follows ? null : Concerns.ALL;
    }

    /** After lost states, one that has finished may have happened anywhere on the way. */
    boolean mayCount(Status status) {
      return follows || (last != null && status == Status.RUNNING);
    }

    void add(String type, Meaning meaning) {
      Concerns concerns = meaning == Meaning.NOTHING ? null : plant.mayBe(type);
      if (concerns == null) {
        return;
      }
      Event listed = plant.eventOf(type);
      if (listed == null) {
        remarks.accept(
            type.isEmpty()
                ? "an action has no 'actionType', so it may be any of those listed"
                : "the actionType '%s' is in doubt; did you mean it by '%s' under 'actions'?"
                    .formatted(type, plant.meantBy(type)));
      }
      if (listed != null && meaning == Meaning.COUNT) {
        counted.add(listed);
      } else {
        doubted = doubted == null ? concerns : doubted.and(concerns);
      }
    }

    /** Whether an event at this state stands for any moment since the last. */
    private boolean isWithinTolerance(Event since) {
      return !strayed && fix.timeMs() - since.timeMs() <= mission.get().tolerance().clockMs();
    }

    private Event blindSince(Event since, Concerns concerns) {
      return Event.blind(Math.min(since.timeMs(), fix.timeMs()), 0, 0, fix.timeMs(), concerns);
    }

    /** The agent itself doubts the time before a source's first line. */
    List<Line> lines() {
      List<Event> events = new ArrayList<>();
      if (last != null && doubted != null) {
        events.add(blindSince(last, doubted));
      }
      for (int i = 0; last != null && i < counted.size() && !isWithinTolerance(last); i++) {
        Event action = counted.get(i);
        events.add(OnlyAction.hiding(action, blindSince(last, Plant.concernOf(action))));
      }
      events.add(fix);
      counted.forEach(action -> events.add(at(fix, action)));
      List<Line> lines = new ArrayList<>(events.size());
      for (Event event : events) {
        Line line = Line.of(event).numbered(SOURCE, ++lastNumber).concerning(plant.reported());
        lines.add(line.countedBy(RelayedInput.OWN_COUNT));
      }
      return lines;
    }
  }

  private static Event at(Event fix, Event action) {
    return new Event(
        0,
        fix.timeMs(),
        action.type(),
        fix.latE7(),
        fix.lonE7(),
        action.value(),
        action.label(),
        action.site(),
        action.extra());
  }

  private void store() {
    ByteWriter out = new ByteWriter().u8(MEMO_VERSION).varint(headerId).varint(lastNumber);
    EventCodec.write(before == null ? EventCodec.ORIGIN : before, EventCodec.ORIGIN, out);
    out.bool(strayed).varint(actions.size());
    actions.forEach((key, run) -> run.write(out.text(key)));
    input.setMemo(out.toBytes());
  }

  private void restore(ByteReader in) {
    in.version(MEMO_VERSION, "what the gateway has noted of a vehicle");
    headerId = in.varint();
    lastNumber = in.varint();
    before = EventCodec.read(0, EventCodec.ORIGIN, in);
    strayed = in.bool();
    for (int left = in.count(); left > 0; left--) {
      actions.put(in.text(), ActionRun.read(in));
    }
  }
}
