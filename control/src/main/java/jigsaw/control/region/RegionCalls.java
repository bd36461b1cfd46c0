package jigsaw.control.region;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import jigsaw.api.proto.RegionMessages;
import jigsaw.api.region.RegionMap;
import jigsaw.host.Loop;
import jigsaw.schema.atlas.CallProgress;
import jigsaw.schema.atlas.CallStep;
import jigsaw.schema.atlas.Detour;
import org.jspecify.annotations.Nullable;

/**
 * Calls to a service of another region, which any of its nodes may answer. A call outlasts lost
 * messages and dead nodes, so a service may get the same request more than once. Requests and
 * answers may be larger than a message. Any thread may call this; results complete on a loop that
 * must not be held up.
 */
public final class RegionCalls {
  static final String STEPS = "calls";
  static final String PROGRESS = "answers";

  /** A caller that still waits by then asks again. */
  private static final long CARRY_MICROS = 10_000_000;

  /** Answers one kind of call. */
  public interface Service {
    /** If the answer fails, or this throws, the caller tries the region's next node. */
    CompletableFuture<byte[]> answer(RegionLinks.Sender from, byte[] request);
  }

  private final RegionLinks links;
  private final Loop loop;
  private final RandomGenerator random;
  private final CallDesk desk;
  private final @Nullable Detours steps;
  private final @Nullable Detours answers;
  private final Map<Long, RegionCall> open = new HashMap<>();

  /** By call, the node of this region for which this one carries it. */
  private final Map<Long, Integer> carried = new HashMap<>();

  /** By region, the node that last answered. */
  private final Map<String, Integer> answerers = new HashMap<>();

  /** Its calls go only over this node's own links, so a service knows which node asks. */
  public RegionCalls(RegionLinks links, Loop loop, RandomGenerator random) {
    this(links, loop, random, false);
  }

  /** Its calls may also go by {@link Detours}, so a service knows only which region asks. */
  public static RegionCalls overAnyLink(RegionLinks links, Loop loop, RandomGenerator random) {
    return new RegionCalls(links, loop, random, true);
  }

  private RegionCalls(RegionLinks links, Loop loop, RandomGenerator random, boolean detours) {
    this.links = links;
    this.loop = loop;
    this.random = random;
    desk = new CallDesk(links, loop, detours);
    answers = detours ? new Detours(links, loop, PROGRESS, this::receiveCarried) : null;
    steps = detours ? new Detours(links, loop, STEPS, this::carry) : null;
    links.listen(
        STEPS,
        loop,
        (from, message) -> desk.receive(from, RegionMessages.parse(CallStep.parser(), message)));
    links.listen(
        PROGRESS,
        loop,
        (from, message) -> receive(from, RegionMessages.parse(CallProgress.parser(), message)));
  }

  public RegionLinks links() {
    return links;
  }

  /** Has this node answer the calls of that name, on the given loop or threads. */
  public void serve(String name, Executor executor, Service service) {
    desk.serve(
        name,
        (from, request) ->
            CompletableFuture.completedFuture(request)
                .thenComposeAsync(bytes -> service.answer(from, bytes), executor));
  }

  /**
   * Asks a region. This node answers for its own.
   *
   * @return the answer. It fails with {@link RegionAwayException} once every node has failed or
   *     been silent, which takes about 1.5 s, or when the patience is at an end
   */
  public CompletableFuture<byte[]> call(
      String region, String service, byte[] request, long patienceMs) {
    if (region.equals(links.own())) {
      long epoch = links.regionMap().region(region).map(RegionMap.Region::epoch).orElse(0L);
      return desk.answer(new RegionLinks.Sender(region, epoch, links.self(), 0), service, request);
    }
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          long id = random.nextLong();
          RegionCall call =
              new RegionCall(
                  links,
                  steps,
                  loop,
                  region,
                  CallStep.newBuilder().setCall(id).setService(service).build(),
                  request);
          open.put(id, call);
          var _ =
              call.start(answerers.getOrDefault(region, links.self()), patienceMs)
                  .whenComplete(
                      (answer, failure) -> {
                        open.remove(id);
                        if (failure == null) {
                          answerers.put(region, call.answerer());
                          result.complete(answer);
                        } else {
                          result.completeExceptionally(failure);
                        }
                      });
        });
    return result;
  }

  private void receive(RegionLinks.Sender from, CallProgress progress) {
    RegionCall call = open.get(progress.getCall());
    Integer caller = carried.get(progress.getCall());
    if (call != null) {
      call.hear(from.node(), links.self(), progress);
    } else if (answers != null && caller != null) {
      answers.hand(caller, from.region(), from.node(), progress.toByteArray());
    }
  }

  private void carry(int caller, Detour step) {
    byte[] content = step.getContent().toByteArray();
    long id = RegionMessages.parse(CallStep.parser(), content).getCall();
    if (links.send(step.getRegion(), step.getNode(), STEPS, content)
        && carried.put(id, caller) == null) {
      loop.schedule(CARRY_MICROS, () -> carried.remove(id));
    }
  }

  private void receiveCarried(int carrier, Detour answer) {
    CallProgress progress =
        RegionMessages.parse(CallProgress.parser(), answer.getContent().toByteArray());
    RegionCall call = open.get(progress.getCall());
    if (call != null) {
      call.hear(answer.getNode(), carrier, progress);
    }
  }
}
