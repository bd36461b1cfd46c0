package jigsaw.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Order;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentAcknowledgements;
import jigsaw.operator.incident.IncidentBook;
import jigsaw.operator.incident.NewsId;
import jigsaw.operator.incident.ToDo;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/** A small mission's feed and audit log, as tests of incidents and alerts write them. */
public final class ScriptedShift {
  public static final int CELLS = 0;
  public static final int SITES = 1;
  private static final Geometry POINT = new GeometryFactory().createPoint(new Coordinate(1, 1));
  private static final List<PlaceSpec> PLACES =
      List.of(new PlaceSpec("p", POINT, 3), new PlaceSpec("q", POINT, 3));

  /** Agents a0 and a1 are in squad-0, a2 and a3 in squad-1. Only a3 is in the south. */
  public static final Mission MISSION =
      new Mission(
          "m",
          1,
          0,
          Mission.NO_END,
          10_000,
          30,
          IntStream.range(0, 4).mapToObj(ScriptedShift::agent).toList(),
          List.of(),
          List.of(
              new RuleSpec("crowding", "occupancy", RuleSpec.Scope.REACH, PLACES, 0, List.of()),
              new RuleSpec(
                  "jigsaw",
                  "collection",
                  RuleSpec.Scope.REACH,
                  PLACES,
                  3_600_000,
                  List.of("a", "b"))));

  private final List<AuditEntry> audit = new ArrayList<>();
  private IncidentBook book = new IncidentBook();
  public Mission mission = MISSION;
  public long nowMs = 1_000_000_000;
  public long timedNewsFromMs = Long.MAX_VALUE;

  /** Restarts the book after every record, so that each test also covers its saved form. */
  public void hear(Verdict... records) {
    for (Verdict record : records) {
      hear(0, record, ++nowMs);
    }
  }

  public void hear(int shard, Verdict record, long decidedMs) {
    book.numberByTimeFrom(timedNewsFromMs);
    book.accept(mission, new Names(mission), shard, record, decidedMs);
    ByteWriter saved = new ByteWriter();
    book.write(saved);
    book = IncidentBook.read(new ByteReader(saved.toBytes())).orElseThrow();
    book.follow(mission);
  }

  /** Acknowledges all that the incident has by now. */
  public void acknowledge(String id, String who) {
    acknowledge(notes().latest(withId(id)), who);
  }

  public void acknowledge(NewsId seen, String who) {
    record(who, notes().changesFor(seen, withId(seen.incident())));
  }

  /** As releases up to 0.5.0 did. */
  public void acknowledgeUnnumbered(String id, String who) {
    record(who, List.of("acknowledged incident " + id));
  }

  private void record(String who, List<String> changes) {
    Order order = new Order(who + audit.size(), who, "acknowledge", "seen by " + who);
    audit.add(new AuditEntry(audit.size(), ++nowMs, order, changes));
  }

  /** The incident that an id leads to. */
  public Incident withId(String id) {
    Incident found =
        book.incidents(nowMs).stream().filter(one -> one.id().equals(id)).findFirst().orElseThrow();
    return found.isMerged() ? withId(found.course().mergedInto()) : found;
  }

  public IncidentAcknowledgements notes() {
    return new IncidentAcknowledgements(audit);
  }

  public IncidentBook book() {
    return book;
  }

  public List<Incident> incidents() {
    return book.incidents(nowMs).stream().filter(one -> !one.isMerged()).toList();
  }

  public List<ToDo> toDo() {
    return book.toDo(
        incidents().stream().filter(notes()::isOpen).toList(), mission.windowMs(), nowMs);
  }

  public Incident only() {
    assertThat(incidents()).hasSize(1);
    return incidents().getFirst();
  }

  public static Verdict.Subject window(int rule, int place, long window) {
    return new Verdict.Subject(rule, place, MISSION.startOf(window), MISSION.endOf(window));
  }

  public static Verdict crowded(int place, long window) {
    return Verdict.violation(
        window(CELLS, place, window),
        Evidence.COMPLETE,
        List.of(new EventRange(0, 1, 1)),
        List.of());
  }

  public static Verdict tooClose(long window) {
    List<Missing> edge =
        List.of(new Missing(1, 5, 6, MISSION.startOf(window), Missing.Cause.TOO_CLOSE));
    return Verdict.unknown(window(CELLS, 0, window), Evidence.LOST, edge, true);
  }

  /** For want of a northern agent's evidence. */
  public static Verdict lacking(long window, Missing.Cause cause) {
    return Verdict.unknown(
        window(CELLS, 0, window),
        cause == Missing.Cause.SILENT ? Evidence.INCOMPLETE : Evidence.LOST,
        List.of(new Missing(0, 1, 1, MISSION.startOf(window), cause)),
        true);
  }

  public static Verdict clear(long window) {
    return Verdict.clear(window(CELLS, 0, window), false);
  }

  /** The site is broken by those events of a0 and a2. */
  public static Verdict collected(long window, long oneSeq, long otherSeq) {
    List<EventRange> events =
        List.of(new EventRange(0, oneSeq, oneSeq), new EventRange(2, otherSeq, otherSeq));
    return Verdict.violation(window(SITES, 0, window), Evidence.COMPLETE, events, List.of());
  }

  public static AgentSpec agent(int i) {
    return new AgentSpec(
        "a" + i, "squad-" + i / 2, i < 3 ? "north" : "south", null, 1, List.of(), 0, 1, -1, "");
  }
}
