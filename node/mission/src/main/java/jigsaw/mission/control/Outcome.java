package jigsaw.mission.control;

import java.util.List;

/**
 * What an order would do.
 *
 * @param changes one line for each thing that differs, for a person
 */
public record Outcome(Configuration next, List<String> changes) {}
