package jigsaw.operator.alert;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import jigsaw.api.configuration.Configuration;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.alert.route.SendingRegion;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentAcknowledgements;
import jigsaw.operator.incident.IncidentBook;
import jigsaw.operator.incident.ToDo;
import tools.jackson.databind.JsonNode;

/**
 * The pages that a feed would send to a webhook with the default terms, if nobody acknowledged any.
 */
public final class PageRehearsal {
  private final Mission mission;
  private final Names names;
  private final IncidentBook book = new IncidentBook();
  private final IncidentAcknowledgements notes = new IncidentAcknowledgements(List.of());
  private final PendingAlerts pending;
  private final Set<String> paged = new HashSet<>();

  public PageRehearsal(Mission mission) {
    this(mission, SendingRegion.NONE, List.of());
  }

  /** What one region's nodes would send to a route for those regions, or with none for all. */
  public PageRehearsal(Configuration sender, List<String> regions) {
    this(sender.mission(), SendingRegion.of(sender), regions);
  }

  private PageRehearsal(Mission mission, SendingRegion sender, List<String> regions) {
    this.mission = mission;
    names = new Names(mission);
    pending =
        new PendingAlerts(AlertRoute.usual(regions, mission.startsMs()), sender, new Deliveries());
  }

  public void accept(Verdict record, long decidedMs) {
    accept(0, record, decidedMs);
  }

  public void accept(int shard, Verdict record, long decidedMs) {
    book.accept(mission, names, shard, record, decidedMs);
  }

  /** Ends the breaches at that region's places which it has since called Clear. */
  public void followOwner(PageRehearsal owner, long nowMs) {
    for (Incident one : book.incidents(nowMs)) {
      long clearedToMs = owner.book.clearedToMs(one.rule(), one.place());
      if (one.isBreachOpenBefore(clearedToMs)) {
        book.clearedByOwner(mission, one, clearedToMs, nowMs);
      }
    }
  }

  public List<Incident> incidents(long nowMs) {
    return book.incidents(nowMs);
  }

  /** Gives the content of each page that has fallen due since the last call. An update is none. */
  public void page(long nowMs, Consumer<JsonNode> pages) {
    send(
        nowMs,
        (content, firing) -> {
          if (firing && paged.add(content.path("id").asString())) {
            pages.accept(content);
          }
        });
  }

  /** The same for each message, with whether its alert fires or ends. */
  public void send(long nowMs, BiConsumer<JsonNode, Boolean> messages) {
    book.tidy(mission, notes::isPending, nowMs);
    List<Incident> incidents = book.incidents(nowMs);
    List<ToDo> toDo =
        book.toDo(incidents.stream().filter(notes::isOpen).toList(), mission.windowMs(), nowMs);
    for (Alert alert :
        pending.due(
            new AlertInputs(
                incidents,
                () -> toDo,
                notes,
                Map.of(),
                Map.of(),
                Map.of(),
                "",
                List.of(),
                false,
                0,
                SendersHistory.UNBROKEN,
                List.of(),
                mission,
                NearWatch.Seen.NOTHING,
                nowMs))) {
      pending.delivered(alert, nowMs, nowMs);
      messages.accept(alert.content(), alert.firing());
    }
  }
}
