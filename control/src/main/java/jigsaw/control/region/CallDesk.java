package jigsaw.control.region;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.host.Loop;
import jigsaw.schema.atlas.CallProgress;
import jigsaw.schema.atlas.CallStep;

/** The called node's end of calls. It runs a service once for a call, however often it is asked. */
final class CallDesk {
  /** An answer is kept until its caller has been quiet for so long. */
  private static final long KEEP_MICROS = 3_000_000;

  private static final int MOST_CALLS = 16_384;

  /** Two callers may draw one number, and neither may get the other's answer. */
  private record Key(RegionLinks.Sender caller, long id) {}

  private static final class Served {
    final CallBody request = new CallBody();
    final CompletableFuture<byte[]> answer = new CompletableFuture<>();
    final Set<RegionLinks.Sender> askers = new LinkedHashSet<>();
    boolean askedLately;
  }

  private final RegionLinks links;
  private final Loop loop;
  private final boolean detours;
  private final Map<String, RegionCalls.Service> services = new ConcurrentHashMap<>();
  private final Map<Key, Served> calls = new HashMap<>();

  /** With {@code detours}, one call may come from several nodes of its region. */
  CallDesk(RegionLinks links, Loop loop, boolean detours) {
    this.detours = detours;
    this.links = links;
    this.loop = loop;
  }

  /** Any thread may call this. */
  void serve(String name, RegionCalls.Service service) {
    services.put(name, service);
  }

  /** Any thread may call this. */
  CompletableFuture<byte[]> answer(RegionLinks.Sender from, String name, byte[] request) {
    RegionCalls.Service service = services.get(name);
    return service == null
        ? CompletableFuture.failedFuture(
            new IllegalStateException("it does not serve '" + name + "' yet"))
        : service.answer(from, request);
  }

  void receive(RegionLinks.Sender from, CallStep step) {
    long id = step.getCall();
    Key key =
        new Key(detours ? new RegionLinks.Sender(from.region(), from.epoch(), 0, 0) : from, id);
    Served known = calls.get(key);
    if (known == null && (step.getAnsweredBytes() > 0 || calls.size() >= MOST_CALLS)) {
      // A second answer could differ from the one that the caller has begun to read.
      send(
          from,
          CallProgress.newBuilder().setCall(id).setFailure("it has restarted, or is too busy"));
      return;
    }
    Served call = known == null ? new Served() : known;
    if (known == null) {
      calls.put(key, call);
      forgetWhenQuiet(key, call);
    }
    call.askedLately = known != null;
    call.askers.add(from);
    if (call.request.take(step.getRequest()) && call.request.isWhole()) {
      var _ =
          answer(from, step.getService(), call.request.bytes())
              .whenCompleteAsync(
                  (answer, failure) -> {
                    if (failure == null) {
                      call.answer.complete(answer);
                    } else {
                      call.answer.completeExceptionally(failure);
                    }
                    call.askers.forEach(asker -> report(asker, id, call, 0));
                  },
                  loop);
    }
    report(from, id, call, step.getAnsweredBytes());
  }

  private void report(RegionLinks.Sender to, long id, Served call, int answeredBytes) {
    CallProgress.Builder progress =
        CallProgress.newBuilder().setCall(id).setRequestedBytes(call.request.size());
    if (call.answer.isCompletedExceptionally()) {
      progress.setFailure(String.valueOf(call.answer.exceptionNow().getMessage()));
    } else if (call.answer.isDone()) {
      progress.setAnswer(CallBody.pieceOf(call.answer.resultNow(), answeredBytes));
    }
    send(to, progress);
  }

  private void send(RegionLinks.Sender to, CallProgress.Builder progress) {
    links.send(to.region(), to.node(), RegionCalls.PROGRESS, progress.build().toByteArray());
  }

  private void forgetWhenQuiet(Key key, Served call) {
    loop.schedule(
        KEEP_MICROS,
        () -> {
          if (call.askedLately) {
            call.askedLately = false;
            forgetWhenQuiet(key, call);
          } else {
            calls.remove(key);
          }
        });
  }
}
