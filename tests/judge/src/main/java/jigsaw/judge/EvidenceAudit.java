package jigsaw.judge;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.OracleLog;
import jigsaw.judge.oracle.Trace;

/**
 * Holds acknowledgements and stored events against the trace, keeping two bits an event.
 * Thread-safe.
 */
public final class EvidenceAudit {
  private record Ack(long firstSeq, long lastSeq, long atMs) {}

  private static final class Account {
    final BitSet acknowledged = new BitSet();
    final BitSet stored = new BitSet();
    volatile boolean readBack = true;
  }

  private final Trace trace;
  private final Arrivals earliest;
  private final List<Account> accounts;
  private final Findings findings = new Findings();

  public EvidenceAudit(Trace trace, Arrivals earliest) {
    this.trace = trace;
    this.earliest = earliest;
    accounts = Stream.generate(Account::new).limit(trace.mission().agents().size()).toList();
  }

  /** The agent was told, at this time, that these events are durable. */
  public void acknowledged(int agent, long firstSeq, long lastSeq, long atMs) {
    OracleLog log = trace.log(agent);
    if (firstSeq < 1
        || lastSeq < firstSeq
        || lastSeq > log.size()
        || atMs < earliest.eventMs(agent, (int) lastSeq, log.timeMs((int) lastSeq))) {
      report(
          Fault.FALSE_ACKNOWLEDGEMENT, agent, lastSeq, new Ack(firstSeq, lastSeq, atMs).toString());
      return;
    }
    Account account = accounts.get(agent);
    synchronized (account) {
      account.acknowledged.set((int) firstSeq, (int) lastSeq + 1);
    }
  }

  /** One event of the monitor's answer, after the run, to a query for all evidence. */
  public void stored(int agent, Event event) {
    OracleLog log = trace.log(agent);
    if (event.seq() < 1
        || event.seq() > log.size()
        || !log.event((int) event.seq()).equals(event)) {
      report(Fault.EVENT_ALTERED, agent, event.seq(), "stored as " + event);
      return;
    }
    Account account = accounts.get(agent);
    synchronized (account) {
      if (account.stored.get((int) event.seq())) {
        report(Fault.EVENT_STORED_TWICE, agent, event.seq(), "listed again");
      }
      account.stored.set((int) event.seq());
    }
  }

  /** Nobody asks for this agent's stored events, so only its acknowledgements are audited. */
  public void notReadBack(int agent) {
    accounts.get(agent).readBack = false;
  }

  /** Closes the audit, and returns the findings so far. */
  public Findings finish(Arrivals latest) {
    if (accounts.stream().allMatch(account -> account.acknowledged.isEmpty())) {
      findings.add(Fault.EMPTY_RUN, "no event was acknowledged");
    }
    IntStream.range(0, accounts.size()).parallel().forEach(agent -> finish(agent, latest));
    return findings;
  }

  private void finish(int agent, Arrivals latest) {
    Account account = accounts.get(agent);
    OracleLog log = trace.log(agent);
    for (int seq = 1; seq <= log.size(); seq++) {
      if (account.acknowledged.get(seq)) {
        if (account.readBack && !account.stored.get(seq)) {
          report(Fault.EVENT_LOST, agent, seq, "acknowledged but not stored");
        }
      } else if (latest.eventMs(agent, seq, log.timeMs(seq)) != Arrivals.NEVER) {
        report(Fault.EVENT_DROPPED, agent, seq, "never acknowledged");
      }
    }
  }

  private void report(Fault fault, int agent, long seq, String what) {
    findings.add(
        fault, trace.mission().agents().get(agent).name() + " number " + seq + ": " + what);
  }
}
