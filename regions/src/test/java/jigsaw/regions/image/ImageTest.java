package jigsaw.regions.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.bytes.Release;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.Network;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.schema.image.ImageReply;
import jigsaw.schema.image.ImageStamp;
import jigsaw.schema.image.ImageStep;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A writer, a sender and a keeper on simulated machines. Every image must be a state that the data
 * had.
 */
class ImageTest {
  private static final List<String> FOLDERS = List.of("stripe-0", "raft");
  private static final String ROOT = "mirror";

  private static final class Rig {
    final World world;
    final Machine source;
    final Machine keeper;
    final Set<Map<String, Integer>> states = new HashSet<>();

    boolean writing = true;
    int segments;
    long sentBytes;
    long heldMs;
    int cuts;
    int zstdSteps;
    boolean keeperHasZstd = true;
    @Nullable TrackedHost data;

    Rig(long seed) {
      world = new World(seed);
      source = world.addMachine();
      keeper = world.addMachine();
      source.boot(this::bootSource);
      keeper.boot(this::bootKeeper);
    }

    void bootSource(SimHost host) {
      Loop worker = host.newWorker("sender");
      // A simulated task is never interrupted, so the writer gets its turn inside the sender's
      // reads.
      Host racing =
          Forwarding.withDisks(
              host,
              disk ->
                  new Forwarding.ToDisk(disk) {
                    @Override
                    public DiskFile open(String name) {
                      return new Forwarding.ToFile(super.open(name)) {
                        @Override
                        public int read(long offset, ByteBuffer into) {
                          if (writing && world.random().nextInt(4) == 0) {
                            change();
                            change();
                          }
                          return super.read(offset, into);
                        }
                      };
                    }
                  });
      data = new TrackedHost(racing, Set.of());
      FOLDERS.forEach(data::disk);
      states.add(stateOf(host::disk));
      ImageSender sender = new ImageSender(data, worker, host.newRandom(), ownerOn(host));
      host.peers()
          .listen(
              "replies", worker, (_, _, bytes) -> sender.hear(parse(ImageReply.parser(), bytes)));
      every(worker, 500, sender::tick);
      every(
          worker,
          100,
          () -> {
            if (writing) {
              change();
            }
          });
    }

    ImageSender.Owner ownerOn(SimHost host) {
      return new ImageSender.Owner() {
        @Override
        public ImageStamp stamp() {
          return ImageStamp.newBuilder().setThroughMs(world.wallMs()).build();
        }

        @Override
        public void vouch(ImageStamp stamp, Consumer<Boolean> usable) {
          usable.accept(true);
        }

        @Override
        public long othersThroughMs() {
          return heldMs;
        }

        @Override
        public void send(ImageStep step) {
          sentBytes += step.getSerializedSize();
          host.peers().send(1, "steps", step.toByteArray());
        }

        @Override
        public void onHeld(ImageStamp stamp) {
          heldMs = stamp.getThroughMs();
        }
      };
    }

    void bootKeeper(SimHost host) {
      DataImage image = new DataImage(host, ROOT);
      assertThat(image.stamp().map(ImageStamp::getThroughMs).orElse(0L))
          .isGreaterThanOrEqualTo(heldMs);
      check(image);
      ImageReceiver receiver = new ImageReceiver(image, host.newRandom());
      host.peers()
          .listen(
              "steps",
              host.newWorker("keeper"),
              (_, _, bytes) -> {
                ImageStep step = parse(ImageStep.parser(), bytes);
                ImageReply.Builder reply = receiver.take(step).toBuilder();
                reply.setTakesZstd(reply.getTakesZstd() && keeperHasZstd);
                host.peers().send(0, "replies", reply.build().toByteArray());
                zstdSteps += step.getPackedChanges().startsWith(ByteString.fromHex("28b5")) ? 1 : 0;
                cuts += step.hasCut() ? 1 : 0;
                check(image);
              });
    }

    void check(DataImage image) {
      if (image.stamp().isPresent() && keeper.up()) {
        assertThat(states.contains(stateOf(image::folder)))
            .as("the data once was as its image is")
            .isTrue();
      }
    }

    void change() {
      RandomGenerator random = world.random();
      Host host = Objects.requireNonNull(data);
      Disk disk = host.disk(FOLDERS.get(random.nextInt(2)));
      switch (random.nextInt(12)) {
        case 0 -> disk.replace("segment-" + ++segments, noise(3000));
        case 1 -> disk.delete("segment-" + random.nextInt(segments + 1));
        case 2 -> disk.replace("log", noise(random.nextInt(2000)));
        default -> {
          try (DiskFile file = disk.open("log")) {
            file.write(
                random.nextLong(file.size() + 1), ByteBuffer.wrap(noise(1 + random.nextInt(900))));
          }
        }
      }
      states.add(stateOf(source.host()::disk));
    }

    byte[] noise(int length) {
      byte[] bytes = new byte[length];
      world.random().nextBytes(bytes);
      return bytes;
    }

    /** Changes the data while the random writer rests. */
    void edit(Consumer<Host> change) {
      writing = false;
      change.accept(Objects.requireNonNull(data));
      states.add(stateOf(source.host()::disk));
    }

    void awaitEqual() {
      writing = false;
      long fromMs = world.wallMs();
      assertThat(world.runUntil(() -> heldMs > fromMs, 60_000)).isTrue();
      assertThat(stateOf(this::kept)).isEqualTo(stateOf(source.host()::disk));
    }

    Disk kept(String folder) {
      return keeper.host().disk(ROOT + "/data/" + folder);
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anImageIsAlwaysAStateThatTheDataHad(long seed) {
    Rig rig = new Rig(seed);
    RandomGenerator random = rig.world.random();
    rig.world.network().weather(Network.Weather.STORMY);
    for (int fault = 0; fault < 12; fault++) {
      switch (random.nextInt(5)) {
        case 0 -> rig.source.restart();
        case 1 -> rig.keeper.kill();
        case 2 -> rig.world.network().cut(fault % 2, 1 - fault % 2);
        default -> rig.keeper.disk().crashAtOperation(1 + random.nextInt(90));
      }
      rig.world.runFor(2500);
      rig.world.network().heal();
      rig.keeper.disk().mend();
      if (!rig.keeper.up()) {
        rig.keeper.restart();
      }
      rig.world.runFor(random.nextInt(3000));
    }
    rig.awaitEqual();
    assertThat(rig.cuts).isGreaterThan(5);
  }

  @Test
  void restartsAndALongCutCostOnlyWhatIsNew() {
    Rig rig = new Rig(1);
    rig.edit(
        host -> {
          host.disk("stripe-0").replace("segment-1", rig.noise(3 << 20));
          host.disk("raft").replace("ledger", rig.noise(3 << 20));
        });
    rig.awaitEqual();
    rig.sentBytes = 0;
    rig.world.network().isolate(1);
    rig.world.runFor(3_600_000);
    rig.edit(host -> host.disk("stripe-0").replace("segment-2", rig.noise(100_000)));
    assertThat(Objects.requireNonNull(rig.data).take())
        .as("notes kept during a long cut")
        .isEmpty();
    rig.world.network().heal();
    rig.sentBytes = 0;
    rig.awaitEqual();
    rig.source.restart();
    rig.awaitEqual();
    rig.keeper.restart();
    rig.awaitEqual();
    assertThat(rig.sentBytes).isBetween(100_000L, 110_000L);
  }

  @Test
  void aFirstCopyGoesOnAfterARestartAndANarrowLinkCarriesLittleTwice() {
    Rig rig = new Rig(2);
    rig.world.network().throttle(1, 1 << 20);
    rig.edit(host -> host.disk("stripe-0").replace("segment-1", rig.noise(40 << 20)));
    rig.world.runFor(30_000);
    assertThat(rig.heldMs).isZero();
    rig.keeper.restart();
    rig.awaitEqual();
    assertThat(rig.sentBytes).isLessThan(52 << 20);
  }

  @Test
  void aJournalThatIsUsedAgainIsNotSentAgain() {
    Rig rig = new Rig(3);
    rig.edit(host -> host.disk("stripe-1").replace("journal-1-7", rig.noise(1 << 20)));
    rig.awaitEqual();
    rig.sentBytes = 0;
    byte[] frame = rig.noise(100);
    rig.edit(
        host -> {
          host.disk("stripe-1").rename("journal-1-7", "journal-3-9");
          host.disk("stripe-1").open("journal-3-9").write(0, ByteBuffer.wrap(frame));
        });
    rig.awaitEqual();
    assertThat(rig.kept("stripe-1").list()).containsExactly("journal-3-9");
    assertThat(rig.kept("stripe-1").readAll("journal-3-9")).isEqualTo(frame);
    assertThat(rig.sentBytes).isLessThan(1000);
  }

  @Test
  void aCheckpointFollowsLater() {
    Rig rig = new Rig(4);
    rig.edit(host -> host.disk("folds-0").replace("checkpoint", new byte[] {1}));
    rig.awaitEqual();
    rig.edit(host -> host.disk("folds-0").replace("checkpoint", new byte[] {2}));
    rig.world.runFor(20_000);
    assertThat(rig.kept("folds-0").readAll("checkpoint")).containsExactly(1);
    rig.world.runFor(15_000);
    assertThat(rig.kept("folds-0").readAll("checkpoint")).containsExactly(2);
  }

  @Test
  void aKeeperWhoseDiskIsNearlyFullTakesNothingUntilThereIsRoom() {
    Rig rig = new Rig(5);
    rig.world.runFor(2000);
    rig.keeper.disk().leaveFree(ImageReceiver.RESERVE_BYTES - 1);
    long usedBytes = rig.keeper.disk().usedBytes();
    rig.world.runFor(10_000);
    assertThat(rig.keeper.disk().usedBytes()).isEqualTo(usedBytes);
    rig.keeper.disk().mend();
    rig.awaitEqual();
  }

  @Test
  void zstdGoesOnlyToAKeeperThatTakesIt() {
    Release finalized = new Release("test", Release.current().newestFormat());
    finalized.use(finalized.newestFormat());
    finalized.run(
        () -> {
          Rig rig = new Rig(6);
          rig.world.runFor(2000);
          assertThat(rig.zstdSteps).isPositive();
          rig.awaitEqual();

          rig.keeperHasZstd = false;
          rig.keeper.restart();
          rig.awaitEqual();
          rig.zstdSteps = 0;
          rig.edit(host -> host.disk("raft").replace("log", rig.noise(1000)));
          rig.awaitEqual();
          assertThat(rig.zstdSteps).isZero();
        });
  }

  @Test
  void aNameCannotLeaveTheImage() {
    for (String name : List.of("..", "../node", "/etc", "")) {
      assertThatThrownBy(() -> DataFile.checked(name, "log"))
          .isInstanceOf(MalformedException.class);
      assertThatThrownBy(() -> DataFile.checked("raft", name))
          .isInstanceOf(MalformedException.class);
    }
  }

  private static Map<String, Integer> stateOf(Function<String, Disk> folders) {
    Map<String, Integer> state = new TreeMap<>();
    for (String folder : FOLDERS) {
      Disk disk = folders.apply(folder);
      for (String name : disk.list()) {
        byte[] content = Objects.requireNonNull(disk.readAll(name));
        if (!name.contains(".") && content.length > 0) {
          state.put(folder + "/" + name, Arrays.hashCode(content));
        }
      }
    }
    return state;
  }

  private static void every(Loop loop, long periodMs, Runnable task) {
    loop.schedule(
        periodMs * 1000,
        () -> {
          task.run();
          every(loop, periodMs, task);
        });
  }

  private static <T> T parse(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
