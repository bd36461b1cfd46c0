/**
 * An incident as it happened, in GeoJSON. {@link IncidentScene} gives what the verdicts say, {@link
 * NearbyTracks} what one region's logs say, and {@link Reconstruction} joins them.
 */
package jigsaw.operator.reconstruction;
