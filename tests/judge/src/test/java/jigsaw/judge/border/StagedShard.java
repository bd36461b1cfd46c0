package jigsaw.judge.border;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.NewsBoard;
import jigsaw.core.report.NewsUpdate;
import jigsaw.core.report.SharedNews;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.decide.archive.Archive;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.decide.region.ExportItems;
import jigsaw.decide.region.state.Import;
import jigsaw.shard.region.Crossing;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * A shard with no Raft: each input commits at once. A second decider, which is now and then loaded
 * from a snapshot, must give the same records and the same export.
 */
final class StagedShard implements Crossing.Shard {
  record Backup(Rulebook rules, byte[] state, List<Verdict> ledger) {}

  final List<Verdict> ledger = new ArrayList<>();
  private final StagedRegion region;
  private final int index;
  private final List<byte[]> pages = new ArrayList<>();
  private final Deque<Long> addresses = new ArrayDeque<>();
  private final List<Consumer<Decider>> inputs = new ArrayList<>();
  private final List<Runnable> afterCommit = new ArrayList<>();
  private Rulebook rules;
  private Decider decider;
  private Decider follower;
  private Crossing crossing;

  StagedShard(StagedRegion region, int index, Rulebook rules) {
    this.region = region;
    this.index = index;
    this.rules = rules;
    decider = new Decider(rules, this, this::archive);
    follower = new Decider(rules, this, _ -> addresses.remove());
    elect();
  }

  /** A new leader knows only what was committed. */
  void elect() {
    StagedRegions world = region.world;
    afterCommit.clear();
    Crossing.Tenure tenure =
        new Crossing.Tenure(index, world.random.nextLong() | 1, world::nowMs, region::timeMs);
    crossing = new Crossing(tenure, this, region);
    long history = crossing.history();
    if (index == Placement.BORDER_SHARD) {
      Stream.of(decider, follower).forEach(each -> each.border().beginHistory(history));
    }
  }

  Crossing crossing() {
    return crossing;
  }

  void propose(Consumer<Decider> input) {
    inputs.add(input);
  }

  void amend(Rulebook next) {
    commit();
    rules = next;
    propose(each -> each.amend(next, this));
    propose(each -> each.fence(Mission.NO_END));
    commit();
  }

  void commit() {
    List<Verdict> records = decide(decider);
    assertThat(decide(follower)).as("the restored decider's records").isEqualTo(records);
    inputs.clear();
    ledger.addAll(records);
    records.forEach(record -> region.world.show(rules, record));
    if (region.world.random.nextInt(32) == 0) {
      byte[] state = stateOf(follower);
      assertThat(state).as("the restored decider's state").isEqualTo(stateOf(decider));
      follower = loaded(state, _ -> addresses.remove());
    }
    List<Runnable> due = List.copyOf(afterCommit);
    afterCommit.clear();
    due.forEach(Runnable::run);
    for (EventRequest request : decider.eventRequests()) {
      askSquads(request);
      crossing.ask(request);
      // As a leader does once it has waited in vain.
      List<Integer> away = request.squads().stream().filter(this::isCutOff).toList();
      if (!away.isEmpty()) {
        Optional.ofNullable(decider.hints().without(request, away)).ifPresent(this::askSquads);
      }
    }
    for (ArchiveRead archiveRead : decider.archiveReads().toList()) {
      archiveRead
          .read(address -> pages.get((int) address), List::of)
          .forEach(part -> propose(each -> each.accept(part)));
    }
    crossing.hint(decider.hints().hotPlaces());
    crossing.update();
  }

  private boolean isCutOff(int squad) {
    String home = rules.mission().homes().homeOfSquad(rules.roster().squadName(squad));
    return region.world.cuts.contains(List.of(home, region.name));
  }

  private List<Verdict> decide(Decider one) {
    inputs.forEach(input -> input.accept(one));
    List<Verdict> records = one.decide(region.timeMs());
    one.endInput(true);
    return records;
  }

  Backup backUp() {
    return new Backup(rules, stateOf(decider), List.copyOf(ledger));
  }

  void restore(Backup backup) {
    rules = backup.rules;
    decider = loaded(backup.state, this::archive);
    follower = loaded(backup.state, _ -> addresses.remove());
    ledger.clear();
    ledger.addAll(backup.ledger);
    inputs.clear();
    elect();
  }

  private Decider loaded(byte[] state, Archive archive) {
    Decider loaded = new Decider(rules, this, archive);
    loaded.restore(new ByteReader(state));
    return loaded;
  }

  private static byte[] stateOf(Decider one) {
    ByteWriter out = new ByteWriter();
    one.write(out);
    return out.toBytes();
  }

  private long archive(byte[] page) {
    addresses.add((long) pages.size());
    pages.add(page);
    return addresses.getLast();
  }

  @Override
  public boolean owns(int rule, int place) {
    return region.shardOf(rules, rule, place) == index;
  }

  @Override
  public int shardCount() {
    return region.shardCount;
  }

  @Override
  public Rulebook rules() {
    return rules;
  }

  @Override
  public Decider committed() {
    return decider;
  }

  @Override
  public RangeSet lostTimes() {
    return new RangeSet();
  }

  @Override
  public void take(Import part) {
    ByteWriter entry = new ByteWriter();
    part.write(entry);
    propose(each -> each.border().accept(Import.read(rules, new ByteReader(entry.toBytes()))));
    afterCommit.add(() -> crossing.committed(part));
  }

  @Override
  public void take(EventResponse response) {
    propose(each -> each.accept(response));
  }

  @Override
  public void askSquads(EventRequest request) {
    for (EventResponse response : region.answer(request)) {
      take(response);
      crossing.answered(response);
    }
  }

  /** No agent follows the news here. */
  @Override
  public SharedNews news() {
    return new SharedNews() {
      @Override
      public NewsBoard board() {
        return new NewsBoard();
      }

      @Override
      public void expectQuestions(Set<Long> places) {}

      @Override
      public void learn(NewsUpdate update) {}

      @Override
      public long edition() {
        return 0;
      }
    };
  }

  @Override
  public void heat(long place) {}

  @Override
  public void read(
      Function<LongFunction<byte[]>, ExportItems> task, Consumer<@Nullable ExportItems> then) {
    region.world.pagesRead++;
    afterCommit.add(() -> then.accept(task.apply(address -> pages.get((int) address))));
  }
}
