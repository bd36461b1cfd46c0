package jigsaw.robot.mavlink;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.robot.mavlink.Camera.Activity;
import jigsaw.robot.mavlink.CameraReport.Abilities;
import jigsaw.robot.mavlink.CameraReport.Order;
import jigsaw.robot.mavlink.CameraReport.State;
import jigsaw.robot.mavlink.CameraReport.Total;
import jigsaw.robot.mavlink.CameraReport.Word;
import jigsaw.robot.mavlink.packet.Frame;
import jigsaw.robot.mavlink.packet.PacketNumbers;

/**
 * One camera, under the rule for all: it is idle only while each of its activities is ruled out, or
 * lies between two of its words that it is idle. Those must be close together, with no packet lost
 * and no fault between them, since anything can begin with no packet to tell of it.
 */
final class CameraState {
  /** The longest time between two words, and from a picture to its report or its count. */
  private static final long WORD_MS = 2500;

  private static final long NEVER = 0;

  private record Subject(Activity activity, int stream) {}

  /** The latest that is known of one activity, or of one stream. */
  private static final class Known {
    State state = State.UNHEARD;
    long saidMs = NEVER;
    long idleThroughMs;

    Known(long idleThroughMs) {
      this.idleThroughMs = idleThroughMs;
    }

    boolean mayRun() {
      return state != State.UNHEARD && state != State.IDLE;
    }
  }

  private final int component;
  private final boolean isAsked;
  private final Map<Subject, Known> known = new HashMap<>();

  /** What its operator, or the camera itself, says that it cannot do. */
  private final Set<Activity> declared = EnumSet.noneOf(Activity.class);

  private final Set<Activity> disclaimed = EnumSet.noneOf(Activity.class);

  /** What it has claimed as an ability, and what it has been heard to do. */
  private final Set<Activity> claimed = EnumSet.noneOf(Activity.class);

  private final Set<Activity> done = EnumSet.noneOf(Activity.class);
  private final PacketNumbers numbers = new PacketNumbers();
  private long firstPictureMs = Long.MAX_VALUE;
  private long pictureMs = NEVER;
  private long noSeriesMs = NEVER;
  private boolean hasCounted;
  private boolean keepsTotal;

  CameraState(Camera camera, boolean isAsked) {
    component = camera.component();
    declared.addAll(camera.ruledOut());
    this.isAsked = isAsked;
    EnumSet.allOf(Activity.class).forEach(this::whole);
  }

  boolean mayLackTotals() {
    return !hasCounted && (keepsTotal || declared.contains(Activity.PICTURES));
  }

  boolean isIdle(long nowMs) {
    return open().stream()
        .allMatch(one -> one.state == State.IDLE && nowMs - one.saidMs <= WORD_MS);
  }

  /** The time of the oldest word that it needs to repeat, or Long.MAX_VALUE. */
  long idleThroughMs() {
    return open().stream().mapToLong(one -> one.idleThroughMs).min().orElse(Long.MAX_VALUE);
  }

  /** A recording lasts until more is heard, but a camera that stops answering may have ended it. */
  boolean records(long nowMs) {
    Known video = whole(Activity.VIDEO);
    return video.state == State.STARTED
        || (video.state == State.RUNNING && (!isAsked || nowMs - video.saidMs <= WORD_MS));
  }

  /** Takes each of the vehicle's frames. */
  void hear(Frame frame, long timeMs) {
    if (frame.component() == component ? numbers.skips(frame, timeMs) : numbers.isSilent(timeMs)) {
      forget();
    }
  }

  /** Its words no longer hold. */
  void forget() {
    known.values().forEach(one -> one.state = one.mayRun() ? State.MAY_RUN : State.UNHEARD);
  }

  void said(Word word, long nowMs) {
    // A stream that is new may have begun just after the round of answers before this one.
    long roundMs = whole(Activity.STREAM).idleThroughMs - WORD_MS;
    Known one =
        known.computeIfAbsent(new Subject(word.activity(), word.stream()), _ -> new Known(roundMs));
    if (word.stream() != Word.WHOLE) {
      claimed.add(Activity.STREAM);
    }
    switch (word.state()) {
      case IDLE -> {
        // ArduPilot always calls video idle, so an autopilot can only take back its own status.
        if (component != Frame.AUTOPILOT
            || word.activity() != Activity.VIDEO
            || one.state == State.RUNNING) {
          idle(one, nowMs);
        }
      }
      case STOPPED -> idle(one, nowMs);
      case RUNNING, STARTED -> {
        // Nothing was running before an accepted start.
        if (word.state() == State.STARTED && !one.mayRun() && isRuledOut(word.activity())) {
          one.idleThroughMs = nowMs;
        }
        done.add(word.activity());
        one.state = word.state();
        one.saidMs = nowMs;
      }
      case MAY_RUN, UNHEARD -> mayRun(word.activity(), nowMs);
    }
  }

  void ordered(Order order, long nowMs) {
    Known one = whole(order.activity());
    if (order.activity() == Activity.PICTURES) {
      // A camera's next total shows a series. One that gives none must show that it reports them.
      if (!order.starts()) {
        reportsPictures();
      } else if (isRuledOut(Activity.PICTURES) && nowMs - pictureMs > WORD_MS) {
        mayRun(Activity.PICTURES, nowMs);
      }
    } else if (order.starts() || one.mayRun()) {
      mayRun(order.activity(), nowMs);
    }
  }

  void able(Abilities can) {
    (can.records() ? claimed : disclaimed).add(Activity.VIDEO);
    (can.streams() ? claimed : disclaimed).add(Activity.STREAM);
  }

  void failed(long nowMs) {
    forget();
    mayRun(Activity.PICTURES, nowMs);
  }

  void reportedPicture(long nowMs) {
    firstPictureMs = Math.min(firstPictureMs, nowMs);
    pictureMs = nowMs;
    reportsPictures();
  }

  /** A message that lacks the total reads as 0, which then stays behind the pictures. */
  void expectTotals(Total total, long nowMs) {
    hasCounted |= total.pictures() > 0;
    keepsTotal = hasCounted || nowMs - WORD_MS <= firstPictureMs;
  }

  /** Only a total shows a picture whose report was lost by a router that renumbers packets. */
  void counted(Total total, long nowMs) {
    Known one = whole(Activity.PICTURES);
    noSeriesMs = total.intervalMs() == 0 ? nowMs : noSeriesMs;
    if (total.intervalMs() > 0 && nowMs - pictureMs > total.intervalMs() + WORD_MS) {
      mayRun(Activity.PICTURES, nowMs);
      one.idleThroughMs = Math.min(one.idleThroughMs, Math.max(pictureMs, noSeriesMs));
    } else if (keepsTotal || isRuledOut(Activity.PICTURES)) {
      idle(one, nowMs);
    } else {
      one.state = State.UNHEARD;
      one.saidMs = NEVER;
    }
  }

  /** What its operator can do about the first thing that it has not told. */
  List<String> advice() {
    if (isUntold(Activity.VIDEO)) {
      return advice("has not said that it takes no video", "takes only stills", "stills");
    } else if (isUntold(Activity.STREAM)) {
      return advice("has not told of its streams", "has none", "no-streams");
    } else if (isUntold(Activity.PICTURES)) {
      return advice(
          "gives no total of its pictures",
          "reports each, and no router renumbers its packets",
          "no-totals");
    }
    return List.of();
  }

  private List<String> advice(String lack, String condition, String word) {
    return List.of(
        "camera %s %s, so what it collects is in doubt. If it %s, give --camera %s:%s"
            .formatted(component, lack, condition, component, word));
  }

  private boolean isUntold(Activity activity) {
    return !isRuledOut(activity) && whole(activity).saidMs == NEVER;
  }

  private void reportsPictures() {
    if (isRuledOut(Activity.PICTURES)) {
      whole(Activity.PICTURES).state = State.UNHEARD;
    }
  }

  private static void idle(Known one, long nowMs) {
    one.state = State.IDLE;
    one.saidMs = nowMs;
    one.idleThroughMs = nowMs;
  }

  private void mayRun(Activity activity, long nowMs) {
    Known one = whole(activity);
    if (isRuledOut(activity) && !one.mayRun()) {
      one.idleThroughMs = nowMs;
    }
    one.state = State.MAY_RUN;
  }

  /** What it has been heard to do is not ruled out, and one that answers with totals owes them. */
  private boolean isRuledOut(Activity activity) {
    if (done.contains(activity) || (activity == Activity.PICTURES && isAsked && keepsTotal)) {
      return false;
    }
    return declared.contains(activity)
        || (disclaimed.contains(activity) && !claimed.contains(activity));
  }

  /** All that needs a word. */
  private List<Known> open() {
    return known.entrySet().stream()
        .filter(each -> each.getValue().mayRun() || !isRuledOut(each.getKey().activity()))
        .map(Map.Entry::getValue)
        .toList();
  }

  private Known whole(Activity activity) {
    return known.computeIfAbsent(new Subject(activity, Word.WHOLE), _ -> new Known(NEVER));
  }
}
