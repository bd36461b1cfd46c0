package jigsaw.peer.job;

import java.io.IOException;
import java.io.UncheckedIOException;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Finds one place's Violations as pieces arrive. More evidence never undoes a Violation, so it
 * needs no watermark, and a jammed agent delays nothing but its own pieces.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open first.
final class Detect extends KeyedProcessFunction<Integer, PlacePiece, byte[]> {
  private static final long serialVersionUID = 1;

  private final Rules.Opener opener;
  private transient Rules rules;
  private transient Mission mission;

  /** For a zone, the sliding total that ends with each second of the mission; else its spans. */
  private transient ValueState<long[]> evidence;

  private transient ValueState<boolean[]> brokenWindows;

  Detect(Rules.Opener opener) {
    this.opener = opener;
  }

  @Override
  public void open(OpenContext context) {
    rules = opener.open();
    mission = rules.mission;
    evidence = getRuntimeContext().getState(new ValueStateDescriptor<>("evidence", long[].class));
    brokenWindows =
        getRuntimeContext().getState(new ValueStateDescriptor<>("broken", boolean[].class));
  }

  @Override
  public void processElement(PlacePiece piece, Context context, Collector<byte[]> out)
      throws IOException {
    piece.toMs = Math.min(piece.toMs, mission.endsMs());
    long threshold = rules.threshold(piece.key);
    long[] known = evidence.value();
    Spans.Stretches broken = (fromMs, toMs) -> report(fromMs, toMs, context, out);
    if (Rules.ruleOf(piece.key) == rules.budget) {
      known = known == null ? new long[secondOf(mission.endsMs())] : known;
      int endSecond = secondOf(piece.toMs);
      for (int second = secondOf(piece.fromMs); second < endSecond; second++) {
        known[second] += piece.what;
        if (known[second] >= threshold && known[second] - piece.what < threshold) {
          long secondMs = mission.startsMs() + 1000L * second;
          broken.accept(secondMs, secondMs + 1000);
        }
      }
    } else {
      known = Spans.add(known == null ? new long[0] : known, piece);
      Spans.findOverlaps(known, piece, threshold, broken);
    }
    evidence.update(known);
  }

  @Override
  public void onTimer(long timeMs, OnTimerContext context, Collector<byte[]> out) {
    out.collect(violation(context.getCurrentKey(), mission.windowOf(timeMs + 1)));
  }

  /** Reports each window once, and not before it begins. */
  private void report(long fromMs, long toMs, Context context, Collector<byte[]> out) {
    try {
      boolean[] broken = brokenWindows.value();
      if (broken == null) {
        broken = new boolean[(int) (mission.lastWindow() - mission.firstWindow() + 1)];
      }
      for (long window = mission.windowOf(fromMs); mission.startOf(window) < toMs; window++) {
        int offset = (int) (window - mission.firstWindow());
        if (broken[offset]) {
          continue;
        }
        broken[offset] = true;
        if (mission.startOf(window) <= context.timerService().currentProcessingTime()) {
          out.collect(violation(context.getCurrentKey(), window));
        } else {
          // A timer fires once its millisecond is over.
          context.timerService().registerProcessingTimeTimer(mission.startOf(window) - 1);
        }
      }
      brokenWindows.update(broken);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int secondOf(long timeMs) {
    return (int) ((timeMs - mission.startsMs()) / 1000);
  }

  private byte[] violation(int key, long window) {
    ByteWriter out = new ByteWriter();
    new Verdict.Subject(
            Rules.ruleOf(key), Rules.placeOf(key), mission.startOf(window), mission.endOf(window))
        .write(out);
    return out.toBytes();
  }
}
