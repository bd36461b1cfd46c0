/** Events that were recorded later than they happened, and the stored events that they need. */
package jigsaw.summary.late;
