package jigsaw.gateway;

import java.util.function.Consumer;
import java.util.function.Function;
import jigsaw.agent.Agent;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.RelayedInput;
import jigsaw.core.spec.Mission;
import jigsaw.gateway.settings.Subscription.Content;
import jigsaw.gateway.vda5050.Plant;
import jigsaw.gateway.vda5050.VehicleStates;
import jigsaw.robot.MessageLines;
import org.jspecify.annotations.Nullable;

/**
 * Gives one robot's messages to its agent. Whatever it does not read becomes that robot's doubt,
 * and costs the others next to nothing. Use it on the agents' loop.
 */
final class ServedRobot {
  static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** A robot may send this much for good. It is fifty times what a drone needs. */
  private static final long BYTES_PER_MS = 256;

  /** And this much at once, as after an hour out of reach. */
  private static final long BURST_BYTES = 32 << 20;

  /** A message costs at least as much as one of this size. */
  private static final int LEAST_BYTES = 256;

  /**
   * What all robots of a gateway share.
   *
   * @param readers gives the reader of lines for a mission
   * @param remarks takes a robot's name and what is wrong with its messages
   */
  record Shared(Plant plant, Function<Mission, MessageLines> readers, Remarks remarks) {}

  private final String name;
  private final AgentGroup group;
  private final Agent agent;
  private final Shared shared;
  private final Consumer<String> remarks;
  private @Nullable VehicleStates vehicle;
  private @Nullable Mission readerMission;
  private @Nullable MessageLines reader;
  private long allowedBytes = BURST_BYTES;
  private long heardMs;

  ServedRobot(String name, AgentGroup group, Agent agent, Shared shared) {
    this.name = name;
    this.group = group;
    this.agent = agent;
    this.shared = shared;
    remarks = remark -> shared.remarks().about(name, remark);
  }

  String name() {
    return name;
  }

  AgentGroup group() {
    return group;
  }

  /** When its last message arrived, or 0 if none has in this run. */
  long heardMs() {
    return heardMs;
  }

  boolean isOffTime() {
    return heardMs > 0 && agent.relayed().isOffTime();
  }

  /**
   * Returns whether all of the message was read.
   *
   * @param message null if it is longer than {@link #MAX_MESSAGE_BYTES}
   */
  boolean take(Content content, byte @Nullable [] message, long arrivedMs) {
    RelayedInput input = agent.relayed();
    long elapsedMs = Math.clamp(arrivedMs - heardMs, 0, BURST_BYTES / BYTES_PER_MS);
    allowedBytes = Math.min(BURST_BYTES, allowedBytes + elapsedMs * BYTES_PER_MS);
    heardMs = arrivedMs;
    String problem;
    if (message == null) {
      problem = "it is longer than 1 MiB";
    } else if (allowedBytes < 0) {
      problem = "the robot sends over 1,000 messages or 256 kB a second";
    } else {
      allowedBytes -= Math.max(LEAST_BYTES, message.length);
      try {
        return read(content, message, input, arrivedMs);
      } catch (VehicleStates.UnreadableException e) {
        problem = String.valueOf(e.getMessage());
      }
    }
    refuse(problem, arrivedMs, arrivedMs);
    return false;
  }

  private boolean read(Content content, byte[] message, RelayedInput input, long arrivedMs)
      throws VehicleStates.UnreadableException {
    // An empty message only tells the broker to forget a retained one.
    if (message.length == 0) {
      return true;
    }
    switch (content) {
      case VDA5050_STATE -> vehicle().takeState(message, arrivedMs);
      case VDA5050_VISUALIZATION -> vehicle().takeVisualization(message, arrivedMs);
      case LINES -> {
        MessageLines.Reading reading = reader().read(message, name, arrivedMs);
        String problem = reading.problem();
        if (problem != null) {
          refuse(problem, reading.problemMs(), arrivedMs);
        }
        input.take(reading.lines(), arrivedMs);
        return problem == null;
      }
    }
    return true;
  }

  private void refuse(String problem, long statedMs, long arrivedMs) {
    agent.relayed().lose(statedMs, arrivedMs);
    remarks.accept("a message is refused, and its time is blind: " + problem);
  }

  private VehicleStates vehicle() {
    if (vehicle == null) {
      vehicle = new VehicleStates(agent.relayed(), shared.plant(), agent::mission, remarks);
    }
    return vehicle;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two missions costs more than a new reader.
  private MessageLines reader() {
    Mission latest = agent.mission();
    if (reader == null || latest != readerMission) {
      readerMission = latest;
      reader = shared.readers().apply(latest);
    }
    return reader;
  }
}
