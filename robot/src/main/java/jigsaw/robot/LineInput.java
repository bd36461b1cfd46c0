package jigsaw.robot;

import static jigsaw.robot.RobotLineFields.lacking;
import static jigsaw.robot.RobotLineFields.parse;
import static jigsaw.robot.RobotLineFields.sourceName;
import static jigsaw.robot.RobotLineFields.statedMs;
import static jigsaw.robot.RobotLineFields.takeActingMs;
import static jigsaw.robot.RobotLineFields.takeFlag;
import static jigsaw.robot.RobotLineFields.takeNumbersId;
import static jigsaw.robot.RobotLineFields.tellsOfNothing;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.agent.Line;
import jigsaw.agent.Receipt;
import jigsaw.agent.news.WouldBreak;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.mission.Names;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.trace.ConcernsJson;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceReader;
import jigsaw.robot.StreamSources.Speaker;
import jigsaw.robot.TimedLines.Timed;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns JSON lines into the agent's {@link Line}s, and answers each. On a socket, where programs
 * come and go unseen, each must name its source and have a number and a time.
 */
public final class LineInput {
  /** After its last line, a client that takes no reply for so long does not read them. */
  private static final Duration UNREAD_AFTER = Duration.ofSeconds(15);

  /** The doubt for a refused line covers its own time too, if that is no longer ago than this. */
  private static final long PROMPT_MS = 100;

  /** The mission as the agent knows it, and the same with only this agent on its roster. */
  private record Known(Mission whole, Mission own) {}

  /** Where a line has come. */
  enum Place {
    ONLY_STREAM,
    /** The first line of a connection. The robot may have moved while its client was away. */
    GREETING,
    CONNECTION
  }

  private final String name;
  private final Supplier<Mission> latest;
  private final LongSupplier steadyMs;
  private final Function<Line, CompletableFuture<Receipt>> agent;
  private final StreamSources sources = new StreamSources();
  private final LineGrammar grammar =
      new LineGrammar(
          this::event,
          words -> ConcernsJson.read(words, Names.kindsOf(mission()), mission().ownActions()));
  private volatile Known known;

  /** The last three are a {@link jigsaw.agent.RobotAgent}'s mission, steady clock and submit. */
  public LineInput(
      String name,
      Supplier<Mission> latest,
      LongSupplier steadyMs,
      Function<Line, CompletableFuture<Receipt>> agent) {
    this.name = name;
    this.latest = latest;
    this.steadyMs = steadyMs;
    this.agent = agent;
    known = know(latest.get(), name);
  }

  /** For another connection to the same run of the agent. */
  LineInput(LineInput other) {
    name = other.name;
    latest = other.latest;
    steadyMs = other.steadyMs;
    agent = other.agent;
    known = other.known;
  }

  /** Serves the only stream to its end. Its first lines may have waited for so long. */
  public void serve(InputStream requests, OutputStream replies, long waitedMs)
      throws IOException, InterruptedException {
    serve(requests, replies, Place.ONLY_STREAM, steadyMs.getAsLong() - waitedMs);
  }

  /** Serves one of a socket's connections to its end. */
  void serveClient(InputStream requests, OutputStream replies)
      throws IOException, InterruptedException {
    new LineInput(this).serve(requests, replies, Place.GREETING, steadyMs.getAsLong());
  }

  /** Nothing in the stream was written before that time. */
  private void serve(InputStream requests, OutputStream out, Place first, long sinceMs)
      throws IOException, InterruptedException {
    Replies replies = new Replies(out);
    Place place = first;
    try (TimedLines lines = new TimedLines(requests, steadyMs, sinceMs)) {
      for (List<Timed> read = lines.next(); !read.isEmpty(); read = lines.next()) {
        for (Timed line : read) {
          if (!new String(line.text(), StandardCharsets.UTF_8).isBlank()) {
            replies.add(answer(line, place));
            place = place == Place.GREETING ? Place.CONNECTION : place;
          }
        }
      }
      hangUp();
    } catch (IOException e) {
      // That is how the death of a client shows that had not read all its replies.
      hangUp();
      throw e;
    } finally {
      replies.finish(UNREAD_AFTER);
    }
  }

  /**
   * With a roster of one, the trace reader refuses any other agent's line. A kept line may be of a
   * kind that only an earlier row has.
   */
  private static Known know(Mission whole, String name) {
    return new Known(
        whole,
        new Mission(
            whole.name(),
            whole.version(),
            0,
            Mission.NO_END,
            whole.windowMs(),
            whole.positionErrorM(),
            List.of(whole.rosterHistory(new Roster(whole).agentNamed(name)).loosestSince(0)),
            whole.areas(),
            whole.rules()));
  }

  @SuppressWarnings("ReferenceEquality") // After a restore, two missions can have one version.
  private Mission mission() {
    Mission whole = latest.get();
    if (whole != known.whole) {
      known = know(whole, name);
    }
    return known.own;
  }

  CompletableFuture<String> answer(Timed timed, Place place) {
    boolean onSocket = place != Place.ONLY_STREAM;
    ObjectNode reply = Json.MAPPER.createObjectNode().put("recorded", true);
    long readMs = InstantSource.system().millis();
    // A client that dies in the middle of a line shows that by its numbers.
    boolean harmless = onSocket && !timed.whole();
    String cause;
    try {
      ObjectNode fields = parse(timed.text());
      List<String> lacking = onSocket ? lacking(fields) : List.of();
      harmless = !lacking.isEmpty() && tellsOfNothing(fields);
      if (!lacking.isEmpty()) {
        throw new IllegalArgumentException("on a socket, add " + String.join("; ", lacking));
      }
      Speaker speaker = sources.speaker(sourceName(fields), onSocket);
      CompletableFuture<Receipt> interruption = introduce(speaker, fields, timed);
      long actingMs = takeActingMs(fields);
      boolean begins = speaker.act(actingMs);
      Line line = speaker.stamp(grammar.line(fields, timed, reply, speaker.isBelieved()));
      line =
          place == Place.GREETING && line.kind() == Line.Kind.ALIVE
              ? line.as(Line.Kind.VOUCH)
              : line;
      // Once it is answered, a client no longer says that an action was interrupted.
      CompletableFuture<String> answer =
          agent
              .apply(onSocket ? line : line.onStandardInput())
              .thenCombine(interruption, (own, doubt) -> doubt.mayRetry() ? doubt : own)
              .handle((receipt, stop) -> tell(reply, receipt, stop).toString());
      if (begins && line.kind() == Line.Kind.EVENT && line.event().timeMs() == actingMs) {
        speaker.awaits(answer);
      }
      return answer;
    } catch (InputException e) {
      cause = e.problems().getFirst().cause();
    } catch (JacksonException e) {
      cause = "not valid JSON: " + e.getOriginalMessage();
    } catch (IllegalArgumentException e) {
      cause = String.valueOf(e.getMessage());
    }
    reply.put("recorded", false).put("error", cause);
    grammar
        .limitsIn(timed, onSocket)
        .ifPresent(
            limits -> {
              var _ = agent.apply(sources.speaker(limits.source(), onSocket).stamp(limits));
            });
    if (harmless) {
      return CompletableFuture.completedFuture(reply.toString());
    }
    // The line may have told of an action, so no later marker may say that the log is whole.
    OptionalLong statedMs = statedMs(timed.text());
    if (statedMs.isPresent() && statedMs.getAsLong() < readMs - PROMPT_MS) {
      var _ = agent.apply(Line.of(Line.Kind.LOST, statedMs.getAsLong()));
    }
    return agent
        .apply(Line.of(Line.Kind.LOST, 0).writtenBetween(timed.fromMs(), timed.untilMs()))
        .handle(
            (receipt, stop) ->
                (stop != null || receipt.seq() == 0 ? reply : reply.put("blind", receipt.seq()))
                    .toString());
  }

  /** Takes the fields with which a source says who it is, and how its last run ended. */
  private CompletableFuture<Receipt> introduce(Speaker speaker, ObjectNode fields, Timed timed) {
    takeNumbersId(fields).ifPresent(speaker::identify);
    return fields.path("type").asString("").equals("alive")
            && takeFlag(fields, "interrupted", false)
        ? agent.apply(speaker.interruption(timed.untilMs()))
        : CompletableFuture.completedFuture(Receipt.of(0));
  }

  /** The stream has ended, and with it each action that its sources had left open. */
  void hangUp() {
    for (Line end : sources.hangUps(steadyMs.getAsLong())) {
      var _ = agent.apply(end);
    }
  }

  private static ObjectNode tell(ObjectNode reply, Receipt receipt, @Nullable Throwable stop) {
    WouldBreak breach = stop == null ? receipt.wouldBreak() : null;
    if (breach != null) {
      reply.put("recorded", false);
      reply.putObject("would_break").put("rule", breach.rule()).put("place", breach.place());
      return reply;
    }
    if (stop != null || receipt.refusal() != null) {
      reply
          .put("recorded", false)
          .put("error", stop != null ? stop.getMessage() : receipt.refusal());
      return stop != null || receipt.mayRetry() ? reply.put("retry", true) : reply;
    }
    if (receipt.repeat()) {
      return reply.put("repeat", true);
    }
    if (receipt.undated()) {
      reply.put(
          "note",
          "it has no 't' and had to wait, or no 'clock_set' though the clock has been set, so it is kept as undated, with doubt");
    }
    return receipt.seq() == 0 ? reply : reply.put("seq", receipt.seq());
  }

  private Event event(ObjectNode fields, ObjectNode reply) {
    if (!fields.has("agent")) {
      fields.put("agent", name);
    }
    if (!fields.hasNonNull("t")) {
      fields.put("t", InstantSource.system().millis());
    }
    InputStream line = new ByteArrayInputStream(Json.MAPPER.writeValueAsBytes(fields));
    try (TraceReader reader =
        TraceReader.open(line, name, mission(), note -> reply.put("note", note.cause()))) {
      if (reader.next() instanceof TraceLine.Recorded recorded) {
        return recorded.event();
      }
    }
    throw new IllegalArgumentException("expected an event");
  }
}
