/**
 * Reports on a period, as rows ({@link jigsaw.operator.report.ReportRows}) or as a page for nodes
 * to sign ({@link jigsaw.operator.report.ReportPage}). Both cut each place's time by its {@link
 * jigsaw.operator.report.PlaceTimeline}, and list the {@link jigsaw.operator.report.ReportOrders}.
 */
package jigsaw.operator.report;
