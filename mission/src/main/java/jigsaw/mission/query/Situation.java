package jigsaw.mission.query;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.decide.Decider;
import jigsaw.core.decide.Warning;
import jigsaw.core.report.Coverage;

/** How far each agent is sealed and where, and the places that are close to their limit. */
public record Situation(List<Coverage> agents, List<Warning> warnings) {
  static Situation of(Decider decider, int agentCount) {
    return new Situation(
        IntStream.range(0, agentCount).mapToObj(decider::coverageOf).toList(), decider.warnings());
  }

  Situation plus(Situation other) {
    return new Situation(
        Stream.concat(agents.stream(), other.agents.stream()).toList(),
        Stream.concat(warnings.stream(), other.warnings.stream()).toList());
  }

  void write(ByteWriter out) {
    out.list(agents, Coverage::write).list(warnings, Warning::write);
  }

  static Situation read(ByteReader in) {
    return new Situation(in.list(Coverage::read), in.list(Warning::read));
  }
}
