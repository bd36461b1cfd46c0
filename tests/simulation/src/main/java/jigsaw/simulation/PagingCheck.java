package jigsaw.simulation;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import jigsaw.api.feed.Feed;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.judge.Run;
import jigsaw.operator.alert.PageRehearsal;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentBook;

/**
 * Gives a run's feed, as its reader got it, to the code that groups incidents and decides on pages.
 */
final class PagingCheck {
  record Heard(int shard, Feed.Item item, long atMs) {}

  private static final long ROUND_MS = 1000;

  private final InvariantChecker checker;
  private final Mission mission;
  private final Names names;
  private final PageRehearsal node;
  private final Set<String> shownIds = new TreeSet<>();
  private final StringBuilder pages = new StringBuilder();

  PagingCheck(Stage stage, Mission mission) {
    this.mission = mission;
    checker = stage.invariantChecker();
    names = new Names(mission);
    node = new PageRehearsal(mission);
  }

  void judge(List<Heard> feed) {
    long nowMs = mission.startsMs();
    for (Heard heard : feed) {
      for (; nowMs < heard.atMs; nowMs += ROUND_MS) {
        round(nowMs);
      }
      node.accept(heard.shard, heard.item.verdict(), heard.item.decidedMs());
    }
    for (long endMs = nowMs + Run.PROMISED_WAIT_MS; nowMs < endMs; nowMs += ROUND_MS) {
      round(nowMs);
    }
    List<Incident> all = node.incidents(nowMs);
    feed.forEach(heard -> requireIncident(heard.item.verdict(), all));
    all.stream()
        .filter(one -> one.kind().isProved() && !one.isMerged())
        .forEach(one -> requirePage(one, all));
    Set<String> elsewhere = sharedIds(readShardByShard(feed, nowMs));
    if (!elsewhere.equals(sharedIds(all))) {
      checker.broken(
          Invariant.BREACH_HAS_AN_INCIDENT,
          "one node has %s, another %s",
          sharedIds(all),
          elsewhere);
    }
  }

  private void round(long nowMs) {
    node.page(nowMs, pages::append);
    Set<String> ids =
        node.incidents(nowMs).stream()
            .filter(one -> one.kind().isProved())
            .map(Incident::id)
            .collect(Collectors.toSet());
    if (!ids.containsAll(shownIds)) {
      checker.broken(Invariant.BREACH_HAS_AN_INCIDENT, "of %s only %s are left", shownIds, ids);
    }
    shownIds.addAll(ids);
  }

  private void requireIncident(Verdict record, List<Incident> all) {
    if (record.answer() != Answer.VIOLATION && !record.contradicted()) {
      return;
    }
    RangeSet uncovered = RangeSet.of(record.fromMs(), record.toMs() - 1);
    all.stream()
        .filter(
            one ->
                one.kind().isProved()
                    && !one.isMerged()
                    && one.rule().equals(names.rule(record.rule()))
                    && one.place().equals(names.place(record.rule(), record.place())))
        .forEach(one -> uncovered.remove(one.fromMs(), one.toMs() - 1));
    if (!uncovered.isEmpty()) {
      checker.broken(Invariant.BREACH_HAS_AN_INCIDENT, "none has %s", record);
    }
  }

  private void requirePage(Incident incident, List<Incident> all) {
    if (wasPaged(incident, all)) {
      checker.note("paged " + incident.kind(), incident.id());
    } else {
      checker.broken(Invariant.BREACH_IS_PAGED, "no page tells of %s", incident);
    }
  }

  private boolean wasPaged(Incident incident, List<Incident> all) {
    return pages.indexOf(incident.id()) >= 0
        || all.stream()
            .anyMatch(
                part -> part.course().mergedInto().equals(incident.id()) && wasPaged(part, all));
  }

  /** As a node that was away would, which also restarts after each shard. */
  private List<Incident> readShardByShard(List<Heard> feed, long nowMs) {
    IncidentBook book = new IncidentBook();
    for (List<Heard> ofShard :
        feed.stream().collect(Collectors.groupingBy(Heard::shard)).values()) {
      for (Heard heard : ofShard) {
        book.accept(mission, names, heard.shard, heard.item.verdict(), heard.item.decidedMs());
      }
      ByteWriter saved = new ByteWriter();
      book.write(saved);
      book = IncidentBook.read(new ByteReader(saved.toBytes())).orElseThrow();
    }
    book.follow(mission);
    return book.incidents(nowMs);
  }

  /** Two shards may report one agent's limits, so a node may keep a further id that leads to it. */
  private Set<String> sharedIds(List<Incident> incidents) {
    return incidents.stream()
        .filter(one -> one.kind().isProved())
        .filter(one -> one.kind() != Incident.Kind.LIMITS || !one.isMerged())
        .map(Incident::id)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
