/**
 * Takes agents' frames and acknowledges them. {@code Sessions} admits a link, {@code Intake} checks
 * and stores its frames, and {@code AckSender} answers once they are durable. Credit and quotas
 * keep one agent from crowding out the others.
 */
package jigsaw.evidence.intake;
