package jigsaw.operator.incident;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;
import jigsaw.schema.incident.SavedEvents;
import jigsaw.schema.incident.SavedIncident;

/** Turns incidents into their saved form, and back. */
final class IncidentCodec {
  private IncidentCodec() {}

  static SavedIncident encode(Incident incident) {
    return SavedIncident.newBuilder()
        .setId(incident.id())
        .setKind(incident.kind().name())
        .setRule(incident.rule())
        .setPlace(incident.place())
        .setShard(incident.shard())
        .addAllFirstRegions(incident.firstRegions())
        .addAllRegions(incident.regions())
        .addAllPossibleRegions(incident.possibleRegions())
        .setFromMs(incident.fromMs())
        .setToMs(incident.toMs())
        .setGrounds(encode(incident.grounds()))
        .setCovered(encode(incident.covered()))
        .setCourse(encode(incident.course()))
        .build();
  }

  static SavedEvents encode(EventRange events) {
    return SavedEvents.newBuilder()
        .setAgent(events.agent())
        .setFirst(events.first())
        .setLast(events.last())
        .build();
  }

  private static SavedIncident.Basis.Builder encode(IncidentBasis basis) {
    SavedIncident.Basis.Builder saved = SavedIncident.Basis.newBuilder();
    basis
        .missing()
        .forEach(
            gap ->
                saved
                    .addMissingBuilder()
                    .setAgent(gap.agent())
                    .setCause(gap.cause().name())
                    .setSinceMs(gap.sinceMs())
                    .setUntilMs(gap.untilMs()));
    return saved
        .setRule(basis.rule())
        .setPlace(basis.place())
        .setAtMs(basis.atMs())
        .addAllAgents(basis.agents());
  }

  private static SavedIncident.Covered.Builder encode(Covered covered) {
    SavedIncident.Covered.Builder saved = SavedIncident.Covered.newBuilder();
    covered
        .timesByMatter()
        .forEach((matter, times) -> saved.putTimesByMatter(matter, encode(times)));
    covered
        .findings()
        .forEach(
            one ->
                saved
                    .addFindingsBuilder()
                    .setFromMs(one.fromMs())
                    .setFoundMs(one.foundMs())
                    .setId(one.id()));
    return saved.setAgents(encode(covered.agents()));
  }

  static SavedIncident.Covered.Ranges encode(RangeSet ranges) {
    SavedIncident.Covered.Ranges.Builder saved = SavedIncident.Covered.Ranges.newBuilder();
    for (int range = 0; range < ranges.rangeCount(); range++) {
      saved.addBounds(ranges.first(range)).addBounds(ranges.last(range));
    }
    return saved.build();
  }

  private static SavedIncident.Course.Builder encode(Course course) {
    SavedIncident.Course.Builder saved = SavedIncident.Course.newBuilder();
    course
        .kin()
        .forEach(
            kin ->
                saved
                    .addKinBuilder()
                    .setId(kin.id())
                    .setUntilMs(kin.untilMs())
                    .setWasWhole(kin.wasWhole()));
    for (News.Skip skip : course.news().skips()) {
      saved.addSkipsBuilder().setAfter(skip.after()).setNext(skip.next());
    }
    return saved
        .setFoundMs(course.foundMs())
        .setResolvedMs(course.resolvedMs())
        .setWaitedMs(course.waitedMs())
        .setNews(course.news().latest())
        .setPagedNews(course.pagedNews())
        .setRecurrences(course.recurrences())
        .setReturnedMs(course.returnedMs())
        .setRenewedMs(course.renewedMs())
        .setMergedInto(course.mergedInto());
  }

  static Incident decode(SavedIncident saved) {
    return new Incident(
        saved.getId(),
        Incident.Kind.valueOf(saved.getKind()),
        saved.getRule(),
        saved.getPlace(),
        saved.getShard(),
        List.copyOf(saved.getFirstRegionsList()),
        List.copyOf(saved.getRegionsList()),
        List.copyOf(saved.getPossibleRegionsList()),
        saved.getFromMs(),
        saved.getToMs(),
        decode(saved.getGrounds()),
        decode(saved.getCovered()),
        decode(saved.getCourse()));
  }

  static EventRange decode(SavedEvents saved) {
    return new EventRange(saved.getAgent(), saved.getFirst(), saved.getLast());
  }

  private static IncidentBasis decode(SavedIncident.Basis saved) {
    List<IncidentBasis.Gap> gaps =
        saved.getMissingList().stream()
            .map(
                gap ->
                    new IncidentBasis.Gap(
                        gap.getAgent(),
                        Missing.Cause.valueOf(gap.getCause()),
                        gap.getSinceMs(),
                        gap.getUntilMs()))
            .toList();
    return new IncidentBasis(
        saved.getRule(),
        saved.getPlace(),
        saved.getAtMs(),
        List.copyOf(saved.getAgentsList()),
        gaps);
  }

  private static Covered decode(SavedIncident.Covered saved) {
    Map<String, RangeSet> times = new TreeMap<>();
    saved.getTimesByMatterMap().forEach((matter, ranges) -> times.put(matter, decode(ranges)));
    List<Covered.Finding> findings =
        saved.getFindingsList().stream()
            .map(one -> new Covered.Finding(one.getFromMs(), one.getFoundMs(), one.getId()))
            .toList();
    return new Covered(times, decode(saved.getAgents()), findings);
  }

  static RangeSet decode(SavedIncident.Covered.Ranges saved) {
    RangeSet ranges = new RangeSet();
    for (int at = 0; at < saved.getBoundsCount(); at += 2) {
      ranges.add(saved.getBounds(at), saved.getBounds(at + 1));
    }
    return ranges;
  }

  private static Course decode(SavedIncident.Course saved) {
    List<Course.Kin> kin =
        saved.getKinList().stream()
            .map(one -> new Course.Kin(one.getId(), one.getUntilMs(), one.getWasWhole()))
            .toList();
    List<News.Skip> skips =
        saved.getSkipsList().stream()
            .map(one -> new News.Skip(one.getAfter(), one.getNext()))
            .toList();
    return new Course(
        saved.getFoundMs(),
        saved.getResolvedMs(),
        saved.getWaitedMs(),
        new News(saved.getNews(), skips),
        saved.getPagedNews(),
        saved.getRecurrences(),
        saved.getReturnedMs(),
        saved.getRenewedMs(),
        saved.getMergedInto(),
        kin);
  }
}
