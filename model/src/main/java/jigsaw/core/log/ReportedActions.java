package jigsaw.core.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The times at which a log accounts for each action: a source reported it, the agent recorded
 * {@code blind} for it, or the robot was off. At any other time the log's silence about that action
 * is no evidence. A marker signs this list, and it is immutable.
 *
 * <p>The list has the past too, so any one marker can speak for all the windows that it seals.
 */
public final class ReportedActions {
  /** The word for every action. */
  public static final String ANY = "*";

  public static final ReportedActions NONE = new ReportedActions(List.of());

  private static final int MOST_BYTES = 4096;

  /** Of the spans that have ended, an agent keeps the latest so many. */
  private static final int MOST_ENDED_SPANS = 16;

  /** The last instant of a span that goes on. */
  private static final long OPEN = Event.MAX_TIME_MS;

  /** Actions that have been reported at the same times. */
  private record Entry(Concerns actions, RangeSet timesMs) {
    List<String> words() {
      return actions.isAll() ? List.of(ANY) : actions.words();
    }

    /** The times go as the moments at which the reporting began and stopped, in turn. */
    void write(ByteWriter out) {
      boolean goesOn = timesMs.contains(OPEN);
      out.text(String.join(" ", words())).varint(2L * timesMs.rangeCount() - (goesOn ? 1 : 0));
      long previousMs = 0;
      for (int i = 0; i < timesMs.rangeCount(); i++) {
        out.varint(timesMs.first(i) - previousMs);
        previousMs = timesMs.last(i) + 1;
        if (previousMs <= OPEN) {
          out.varint(previousMs - timesMs.first(i));
        }
      }
    }

    static Entry read(ByteReader in) {
      String words = in.text();
      Concerns actions = new Concerns(words);
      if (actions.isAll() && !words.equals(ANY)) {
        throw new MalformedException("a marker lists a word that is no action");
      }
      RangeSet timesMs = new RangeSet();
      long changeMs = 0;
      for (int i = 0, count = in.count(); i < count; i++) {
        long stepMs = in.varint();
        if (stepMs < (i == 0 ? 0 : 1) || stepMs > OPEN - changeMs) {
          throw new MalformedException("the times of a marker's actions are out of order");
        }
        changeMs += stepMs;
        if (i % 2 == 0) {
          timesMs.add(changeMs, OPEN);
        } else {
          timesMs.remove(changeMs, OPEN);
        }
      }
      return new Entry(actions, timesMs);
    }
  }

  private final List<Entry> entries;

  private ReportedActions(List<Entry> entries) {
    this.entries = entries;
  }

  /**
   * The list with just these actions from then on. The others end at {@code endsMs}, and those that
   * it lacked begin at {@code beginsMs}, which is no earlier.
   *
   * @param words those of {@link Concerns}, or {@link #ANY}
   */
  public ReportedActions changedTo(Set<String> words, long endsMs, long beginsMs) {
    SortedMap<String, RangeSet> byWord = byWord();
    byWord.forEach(
        (word, timesMs) -> {
          boolean goesOn = words.stream().anyMatch(next -> actionOf(next).includes(actionOf(word)));
          timesMs.remove(goesOn ? beginsMs : endsMs, OPEN);
        });
    for (String word : words) {
      RangeSet timesMs = RangeSet.of(endsMs, OPEN).minus(gaps(actionOf(word), endsMs, beginsMs));
      byWord.computeIfAbsent(word, _ -> new RangeSet()).addAll(timesMs);
    }
    return bounded(byWord);
  }

  /** The same, for a robot that did nothing at all in {@code [fromMs, untilMs)}. */
  public ReportedActions idle(long fromMs, long untilMs) {
    SortedMap<String, RangeSet> byWord = byWord();
    byWord.computeIfAbsent(ANY, _ -> new RangeSet()).add(fromMs, Math.min(untilMs - 1, OPEN));
    return bounded(byWord);
  }

  /** Whether it has every action at all times, and so can raise no doubt. */
  public boolean isComplete() {
    return entries.stream()
        .anyMatch(entry -> entry.actions.isAll() && entry.timesMs.containsAll(0, OPEN));
  }

  /** The milliseconds of {@code [fromMs, untilMs)} in which nothing reported the action. */
  public RangeSet gaps(Concerns action, long fromMs, long untilMs) {
    RangeSet gaps = RangeSet.of(fromMs, untilMs - 1);
    for (Entry entry : entries) {
      if (entry.actions.includes(action)) {
        gaps.removeAll(entry.timesMs);
      }
    }
    return gaps;
  }

  public void write(ByteWriter out) {
    out.list(entries, Entry::write);
  }

  public static ReportedActions read(ByteReader in) {
    int start = in.position();
    List<Entry> entries = new ArrayList<>(1);
    for (int left = in.count(); left > 0; left--) {
      entries.add(Entry.read(in));
      if (in.position() - start > MOST_BYTES) {
        throw new MalformedException("a marker's actions take over " + MOST_BYTES + " bytes");
      }
    }
    return new ReportedActions(entries);
  }

  /** How many bytes {@link #write} gives. */
  public int bytes() {
    ByteWriter out = new ByteWriter();
    write(out);
    return out.size();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ReportedActions that && entries.equals(that.entries);
  }

  @Override
  public int hashCode() {
    return entries.hashCode();
  }

  @Override
  public String toString() {
    return byWord().toString();
  }

  private static Concerns actionOf(String word) {
    return word.equals(ANY) ? Concerns.ALL : Concerns.of(List.of(word));
  }

  private SortedMap<String, RangeSet> byWord() {
    SortedMap<String, RangeSet> byWord = new TreeMap<>();
    for (Entry entry : entries) {
      for (String word : entry.words()) {
        byWord.computeIfAbsent(word, _ -> new RangeSet()).addAll(entry.timesMs);
      }
    }
    return byWord;
  }

  /** Leaves out what does not fit, the oldest first. That can only leave more in doubt. */
  private static ReportedActions bounded(SortedMap<String, RangeSet> byWord) {
    while (true) {
      byWord.values().removeIf(RangeSet::isEmpty);
      ReportedActions list = grouped(byWord);
      int endedSpans = list.endedSpans();
      if (endedSpans <= MOST_ENDED_SPANS && list.bytes() <= MOST_BYTES) {
        return list;
      }
      if (endedSpans == 0) {
        byWord.remove(byWord.lastKey());
      } else {
        RangeSet oldest =
            byWord.values().stream()
                .min(Comparator.comparingLong(timesMs -> timesMs.last(0)))
                .orElseThrow();
        long endMs = oldest.last(0);
        byWord.values().stream()
            .filter(timesMs -> timesMs.last(0) == endMs)
            .forEach(timesMs -> timesMs.remove(0, endMs));
      }
    }
  }

  private static ReportedActions grouped(SortedMap<String, RangeSet> byWord) {
    List<Entry> entries = new ArrayList<>();
    Map<RangeSet, String> labels = new LinkedHashMap<>();
    byWord.forEach(
        (word, timesMs) -> {
          if (word.equals(ANY)) {
            entries.add(new Entry(Concerns.ALL, timesMs));
          } else {
            labels.merge(timesMs, word, (earlier, next) -> earlier + " " + next);
          }
        });
    labels.forEach((timesMs, label) -> entries.add(new Entry(new Concerns(label), timesMs)));
    return new ReportedActions(entries);
  }

  private int endedSpans() {
    return entries.stream()
        .mapToInt(entry -> entry.timesMs.rangeCount() - (entry.timesMs.contains(OPEN) ? 1 : 0))
        .sum();
  }
}
