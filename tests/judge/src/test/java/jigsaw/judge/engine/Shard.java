package jigsaw.judge.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.decide.coverage.Ownership;

/**
 * A shard's leader, and a follower that is now and then restored from a snapshot and must publish
 * exactly the same records. In one of the shards, a member that only adopts those records now and
 * then takes over, as one of another release would.
 */
final class Shard {
  static final int COUNT = 2;

  private final Rulebook rulebook;
  private final Ownership ownership;
  private final Random random;
  private final Random takeovers;
  private final boolean changesLeaders;
  private Decider leader;
  private Decider adopter;
  private Decider follower;
  private DeferredWriter begunEarlier = new DeferredWriter();
  private byte[] stateThen = {};

  Shard(int index, Rulebook rulebook, Random random) {
    this.rulebook = rulebook;
    this.random = random;
    ownership = (rule, place) -> ownerOf(rule, place) == index;
    leader = new Decider(rulebook, ownership);
    follower = new Decider(rulebook, ownership);
    adopter = new Decider(rulebook, ownership);
    changesLeaders = index == 1;
    takeovers = new Random(Arrays.hashCode(MissionCodec.encode(rulebook.mission())));
  }

  static int ownerOf(int rule, int place) {
    return Math.floorMod(rule + place, COUNT);
  }

  void accept(long stream, Report report) {
    Report entry = random.nextBoolean() ? leader.view().withoutKnown(report) : report;
    for (int times = random.nextInt(8) == 0 ? 2 : 1; times > 0; times--) {
      leader.accept(stream, entry);
      follower.accept(stream, entry);
      adopter.accept(stream, entry);
    }
  }

  void accept(EventResponse eventResponse) {
    leader.accept(eventResponse);
    follower.accept(eventResponse);
    adopter.accept(eventResponse);
  }

  void closeStream(long stream) {
    leader.closeStream(stream);
    follower.closeStream(stream);
    adopter.closeStream(stream);
  }

  RangeSet nearSquads() {
    return leader.hints().nearSquads();
  }

  List<EventRequest> eventRequests() {
    return leader.eventRequests();
  }

  List<Verdict> open(int rule, int place) {
    return leader.view().open(rule, place);
  }

  List<Verdict> decide(long nowMs) {
    if (random.nextInt(16) == 0) {
      follower = copyOf(follower);
      checkDeferredSnapshot();
    }
    begunEarlier.advance();
    // Only the leader is queried, which must make no difference either.
    leader.hints().hotPlaces();
    List<Verdict> records = leader.decide(nowMs);
    assertThat(follower.decide(nowMs)).as("the restored shard's records").isEqualTo(records);
    adopter.adopt(nowMs, records);
    if (changesLeaders && takeovers.nextInt(12) == 0) {
      leader = adopter;
      follower = copyOf(leader);
      adopter = copyOf(leader);
    }
    return records;
  }

  private Decider copyOf(Decider decider) {
    ByteWriter snapshot = new ByteWriter();
    decider.write(snapshot);
    Decider copy = new Decider(rulebook, ownership);
    copy.restore(new ByteReader(snapshot.toBytes()));
    return copy;
  }

  /** It fails if a part of the state changes without being kept for the snapshot first. */
  private void checkDeferredSnapshot() {
    assertThat(begunEarlier.toBytes()).as("a snapshot that was encoded late").isEqualTo(stateThen);
    ByteWriter now = new ByteWriter();
    leader.write(now);
    stateThen = now.toBytes();
    begunEarlier = new DeferredWriter();
    leader.write(begunEarlier);
  }
}
