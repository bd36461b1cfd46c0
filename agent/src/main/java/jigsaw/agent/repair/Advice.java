package jigsaw.agent.repair;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.agent.spool.SourceState;
import jigsaw.core.log.Concerns;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import tools.jackson.databind.node.ObjectNode;

/** Says once what to do about each doubt that goes on, and that only a person can end. */
public final class Advice {
  /** Programs that start together, or start again, are all there within this. */
  private static final long LASTS_MS = 10_000;

  private record Span(long firstMs, long lastMs) {}

  private final Map<String, Span> spans = new HashMap<>();
  private final Set<String> given = new HashSet<>();
  private final Supplier<Rulebook> rulebook;
  private final Consumer<String> listener;

  /** The rulebook is the latest that is known. */
  public Advice(Supplier<Rulebook> rulebook, Consumer<String> listener) {
    this.rulebook = rulebook;
    this.listener = listener;
  }

  public Mission latestMission() {
    return rulebook.get().mission();
  }

  public void silent(SourceState source, long timeMs) {
    if (lasts("source " + source.name(), timeMs)) {
      ObjectNode end = Json.MAPPER.createObjectNode().put("type", "end");
      end.put("source", source.name()).put("source_seq", source.number()).put("t", timeMs);
      listener.accept(
          "a source is silent, and what it reports is in doubt until it speaks. If it is gone for"
              + " good, send "
              + end
              + ", with the robot's present time as 't'");
    }
  }

  public void unnumberedLinesPause(long timeMs) {
    if (lasts("unnumbered lines", timeMs)) {
      listener.accept(
          "the lines with no numbers have stopped while numbered ones go on, and what they report"
              + " is in doubt until the next. If no more will come, send {\"type\":\"end\"}");
    }
  }

  public void noNumbersId(String source) {
    if (given.add("id of " + source)) {
      listener.accept(
          "the source '%s' gives no 'numbers_id', so the time between two of its connections is in doubt. Upgrade its client"
              .formatted(source));
    }
  }

  public void unreported(Concerns actions, long timeMs) {
    List<Rule> rules = rulebook.get().rules();
    if (actions.emissions()
        && rules.stream().anyMatch(rule -> rule.filter().reads().emissions())
        && lasts(Concerns.EMIT.label(), timeMs)) {
      listener.accept(
          "its roster row lets it emit, and nothing reports that, so no budget in its reach can be"
              + " Clear. If it has no emitter, give the row a 'max_emit' of 0");
    }
    for (String type : rulebook.get().ownActions()) {
      if (actions.includes(Concerns.action(type)) && lasts(Concerns.action(type).label(), timeMs)) {
        listener.accept(
            "a rule counts its '%s' events, and no source's concerns name them, so that rule cannot be Clear in its reach. If it makes none, give the rule 'agents' tags that it lacks"
                .formatted(type));
      }
    }
    for (String kind : actions.kinds()) {
      if (rules.stream().anyMatch(rule -> rule.spec().kinds().contains(kind))
          && lasts(Concerns.collect(kind).label(), timeMs)) {
        listener.accept(
            ("its roster row lets it collect %s, and nothing reports that, so no site in its reach"
                    + " can be Clear. If it cannot, take that kind from the row")
                .formatted(kind));
      }
    }
  }

  public void slowLink(long timeMs) {
    if (lasts("link", timeMs)) {
      listener.accept(
          "its round trips take over twice the mission's 'clock' tolerance, so nothing in its reach"
              + " can be Clear. Its lines wait in the spool unless its own clock agrees with the"
              + " cluster's: set that clock, and give such a mission a larger tolerance");
    }
  }

  /** True the first time that the doubt has gone on for long enough. */
  private boolean lasts(String doubt, long timeMs) {
    Span was = spans.get(doubt);
    long firstMs = was == null || timeMs - was.lastMs > LASTS_MS ? timeMs : was.firstMs;
    spans.put(doubt, new Span(firstMs, timeMs));
    return timeMs - firstMs >= LASTS_MS && given.add(doubt);
  }
}
