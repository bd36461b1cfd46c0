package jigsaw.shard.commit;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.stamp.Stamp;
import jigsaw.wire.report.ToShard;

/**
 * Reads what squads send, and refuses what does not fit the mission. Once committed, such input
 * would stop every member, again at each restart.
 */
record InputReader(LeaderState state) {
  private Rulebook rules() {
    return state.config().rules();
  }

  Report report(ToShard.Numbered sent) {
    if (sent.stream() == ToShard.NO_STREAM || sent.number() < 1) {
      throw new MalformedException("a report has no stream or no number");
    }
    return report(sent.report());
  }

  Report report(ToShard.Urgent sent) {
    Report report = report(sent.report());
    if (!report.doubts().isEmpty()
        || !report.coverage().isEmpty()
        || !report.outlines().isEmpty()) {
      throw new MalformedException("only facts and breaches count ahead of their stream");
    }
    return report;
  }

  private Report report(byte[] bytes) {
    Report report = Report.read(rules(), body(bytes));
    Stamp.AT_LEADER.facts(rules().mission(), report.facts());
    for (Doubt doubt : report.doubts()) {
      requireRule(doubt.rule());
      requireAgent(doubt.agent());
    }
    for (Breach breach : report.breaches()) {
      requireAgent(breach.agent());
      if (breach.pieces() != null) {
        requirePlace(breach.pieces().rule(), breach.pieces().place());
      }
    }
    report.coverage().forEach(coverage -> requireAgent(coverage.agent()));
    report
        .outlines()
        .forEach(outline -> require("squad", outline.squad(), rules().roster().squadCount()));
    return report;
  }

  EventResponse eventResponse(ToShard.Answer answer) {
    EventResponse eventResponse = EventResponse.read(body(answer.eventResponse()));
    requirePlace(eventResponse.rule(), eventResponse.place());
    require("squad", eventResponse.squad(), rules().roster().squadCount());
    eventResponse.events().forEach(range -> requireAgent(range.agent()));
    return eventResponse;
  }

  private ByteReader body(byte[] bytes) {
    if (bytes.length > ToShard.MAX_BODY_BYTES) {
      throw new MalformedException("its " + bytes.length + " bytes are more than a shard takes");
    }
    return new ByteReader(bytes);
  }

  private void requireRule(int rule) {
    require("rule", rule, rules().mission().rules().size());
  }

  private void requirePlace(int rule, int place) {
    requireRule(rule);
    require("place", place, rules().mission().rules().get(rule).places().size());
  }

  private void requireAgent(int agent) {
    require("agent", agent, rules().mission().agents().size());
  }

  private static void require(String what, int index, int count) {
    if (index >= count) {
      throw new MalformedException("the mission has no " + what + " " + index);
    }
  }
}
