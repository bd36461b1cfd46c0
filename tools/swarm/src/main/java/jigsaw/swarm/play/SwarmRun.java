package jigsaw.swarm.play;

import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What every worker of one swarm is told.
 *
 * @param folder holds the spools, and either the trace's parts or a workload
 * @param liveFromMs lines from this time on are meant to be played on time
 * @param generated whether the workers generate the lines, and do not read them
 * @param endsMs the mission's end, or else the moment after the last event
 */
record SwarmRun(
    Path cluster,
    Path folder,
    FleetLayout layout,
    long liveFromMs,
    long endsMs,
    boolean generated,
    boolean wantsAcks) {

  List<String> toArguments() {
    return Stream.of(
            cluster,
            folder,
            layout.portion(),
            layout.agents(),
            layout.processes(),
            layout.shares(),
            layout.apart(),
            liveFromMs,
            endsMs,
            generated,
            wantsAcks)
        .map(Object::toString)
        .toList();
  }

  static SwarmRun fromArguments(Iterator<String> words) {
    return new SwarmRun(
        Path.of(words.next()),
        Path.of(words.next()),
        new FleetLayout(
            Portion.parse(words.next()),
            Integer.parseInt(words.next()),
            Integer.parseInt(words.next()),
            Integer.parseInt(words.next()),
            Integer.parseInt(words.next())),
        Long.parseLong(words.next()),
        Long.parseLong(words.next()),
        Boolean.parseBoolean(words.next()),
        Boolean.parseBoolean(words.next()));
  }
}
