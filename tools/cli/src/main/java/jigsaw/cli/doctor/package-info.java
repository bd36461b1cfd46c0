/** {@code jigsaw doctor}, which checks a machine or a cluster and says what to put right. */
package jigsaw.cli.doctor;
