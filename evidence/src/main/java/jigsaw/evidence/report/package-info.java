/**
 * Runs the folds of the squads for which this replica is active ({@code Roles}, {@code Folds}), and
 * sends what they find to the shards ({@code Reports}, {@code ReportStream}).
 */
package jigsaw.evidence.report;
