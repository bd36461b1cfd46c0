package jigsaw.shard.answer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.feed.Focus;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.report.Coverage;
import jigsaw.decide.Decider;
import jigsaw.decide.settle.Warning;

/**
 * How far each agent is sealed and where, and the places that are close to their limit.
 *
 * @param unavailableShards those whose agents and places it lacks
 */
public record Situation(
    List<Coverage> agents, List<Warning> warnings, List<Integer> unavailableShards) {
  public Situation(List<Coverage> agents, List<Warning> warnings) {
    this(agents, warnings, List.of());
  }

  /** Copies a shard's part, an agent or a place at a time. */
  public static final class Builder {
    private final Decider decider;
    private final Iterator<Integer> ownAgents;
    private final Iterator<Optional<Warning>> places;
    private final Situation copied = new Situation(new ArrayList<>(), new ArrayList<>());

    /** A shard is sure to hear only of those agents whose limits it decides. */
    public Builder(Decider decider, IntStream ownAgents) {
      this.decider = decider;
      this.ownAgents = ownAgents.iterator();
      this.places = decider.view().warnings();
    }

    /** Returns false once there was nothing left. */
    public boolean copyNext() {
      if (ownAgents.hasNext()) {
        copied.agents.add(decider.view().coverageOf(ownAgents.next()));
      } else if (places.hasNext()) {
        places.next().map(decider.hints().nearZones()::extend).ifPresent(copied.warnings::add);
      } else {
        return false;
      }
      return true;
    }

    public void write(ByteWriter out) {
      copied.write(out);
    }
  }

  /** Only the warnings, and only those of these places. */
  public Situation warningsAt(Focus places) {
    return new Situation(
        List.of(),
        warnings.stream().filter(at -> places.holds(at.rule(), at.place())).toList(),
        unavailableShards);
  }

  public Situation plus(Situation other) {
    return new Situation(
        Stream.concat(agents.stream(), other.agents.stream())
            .sorted(Comparator.comparingInt(Coverage::agent))
            .toList(),
        Stream.concat(warnings.stream(), other.warnings.stream()).toList(),
        Stream.concat(unavailableShards.stream(), other.unavailableShards.stream()).toList());
  }

  public void write(ByteWriter out) {
    out.list(agents, Coverage::write).list(warnings, Warning::write);
    if (FormatChange.WARNINGS.isInUse()) {
      warnings.forEach(warning -> warning.writeDetails(out));
    }
  }

  public static Situation read(ByteReader in) {
    List<Coverage> agents = in.list(Coverage::read);
    List<Warning> warnings = new ArrayList<>(in.list(Warning::read));
    if (in.remaining() > 0) {
      warnings.replaceAll(warning -> warning.withDetails(in));
    }
    return new Situation(agents, warnings);
  }
}
