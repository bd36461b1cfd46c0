package jigsaw.robot.mavlink;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.files.text.Times;
import jigsaw.robot.mavlink.packet.BootClock;
import jigsaw.robot.mavlink.packet.DatedFrame;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * One system of a finished log. A later picture's number shows whether a lost packet was one, so
 * lost packets are doubted only where none would.
 */
final class LoggedVehicle {
  private static final long SETTLE_MS = 60_000;

  /** What a first reading of the whole log shows of one system. */
  static final class Survey {
    private final Map<Integer, Camera> cameras = new TreeMap<>();
    private final boolean areNamed;
    private boolean isVehicle;
    private boolean hasReceiver;

    Survey(Set<Camera> named) {
      named.forEach(camera -> cameras.put(camera.component(), camera));
      areNamed = !named.isEmpty();
    }

    void hear(Frame frame) {
      isVehicle |= frame.isOfVehicle();
      hasReceiver |= frame.isOfReceiver();
      // Whoever names the cameras also says whether one is wired to the autopilot.
      boolean mayBeOne = !areNamed || frame.component() != Frame.AUTOPILOT;
      if (mayBeOne && (frame.hasCameraId() || CameraMessages.showsCamera(frame))) {
        cameras.putIfAbsent(frame.component(), new Camera(frame.component(), Set.of()));
      }
    }

    /** A station also logs what it sends. */
    boolean isVehicle() {
      return isVehicle;
    }
  }

  private final Timeline timeline = new Timeline(SETTLE_MS, OptionalLong.of(0));
  private final Survey survey;
  private final CameraStates states;
  private final Vehicle vehicle;
  private final CaptureWatch watch;
  private final List<Event> events = new ArrayList<>();
  private final List<Event> doubts = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private BootClock.@Nullable Epoch epoch;
  private long lastMs;

  LoggedVehicle(String kind, Survey survey, long firstMs) {
    this.survey = survey;
    // A log with no sign of a camera does not deny one either. Its doubt names no kind, and so
    // counts only if the roster gives the vehicle one.
    boolean showsNone = survey.cameras.isEmpty();
    Collection<Camera> cameras =
        showsNone ? Set.of(new Camera(Frame.AUTOPILOT, Set.of())) : survey.cameras.values();
    Concerns unseen = showsNone ? Concerns.COLLECT : Concerns.collect(kind);
    states = new CameraStates(cameras, false, unseen);
    vehicle = new Vehicle(kind, firstMs, states);
    if (!survey.hasReceiver) {
      vehicle.believeEstimates();
    }
    watch = new CaptureWatch(survey.areNamed ? states.components() : Set.of(), true, firstMs);
  }

  void hear(Frame frame, long arrivalMs) {
    vehicle.foresee(frame, arrivalMs);
    timeline.hear(frame, arrivalMs);
    timeline.take(arrivalMs).forEach(this::take);
  }

  /** Its events in time order, once the log has ended. */
  List<Event> track() {
    timeline.finish().forEach(this::take);
    events.addAll(vehicle.stopWaiting());
    doubts.removeIf(
        doubt ->
            vehicle.counts().wouldShowALossIn(states.components(), doubt.timeMs(), doubt.value()));
    events.addAll(doubts);
    if (epoch == null) {
      events.add(Event.blind(watch.startedMs(), 0, 0, Math.max(lastMs, watch.startedMs()) + 1));
    }
    events.sort(
        Comparator.comparingLong(Event::timeMs)
            .thenComparing(event -> event.type() == EventType.BLIND));
    List<Event> track = new ArrayList<>();
    Event last = Event.position(0, 0, 0);
    for (Event event : events) {
      if (event.type() == EventType.POSITION) {
        if (!survey.hasReceiver && last.hasFix()) {
          track.add(Event.blind(last.timeMs(), 0, 0, event.timeMs() + 1));
        }
        last = event;
      }
      track.add(placed(event, last));
    }
    track.sort(Comparator.comparingLong(Event::timeMs));
    return track;
  }

  /** What its user should know of the track. */
  List<String> notes() {
    List<String> all = new ArrayList<>(notes);
    all.addAll(vehicle.advice());
    all.addAll(survey.cameras.isEmpty() ? List.of() : states.advice());
    return all;
  }

  /**
   * Doubt about a camera with no fix would put the position in doubt too. So it begins at the last
   * position, as it does in an agent's log.
   */
  private static Event placed(Event event, Event last) {
    boolean moves =
        event.type() == EventType.BLIND
            && !event.hasFix()
            && !event.hidesPosition()
            && last.hasFix();
    return moves
        ? Event.blind(last.timeMs(), last.latE7(), last.lonE7(), event.value(), Concerns.of(event))
            .at(last.height())
        : event;
  }

  private void take(DatedFrame dated) {
    BootClock.Epoch now = dated.epoch();
    if (dated.reading() != null && now != null) {
      if (epoch != null && now.startedMs > epoch.startedMs && now.boots == epoch.boots) {
        notes.add(
            "the station's clock has moved ahead of the vehicle's by "
                + Times.format(dated.timeMs())
                + ". If it was set, the times before then are wrong");
      }
      epoch = now;
    }
    lastMs = Math.max(lastMs, dated.timeMs());
    events.addAll(vehicle.eventsOf(dated));
    watch.hear(dated);
    doubts.addAll(watch.release(dated.timeMs(), dated.timeMs()));
  }
}
