/**
 * Reads sites, zones and cells from GeoJSON and geozone files, and writes shapes back. Start at
 * {@code PlacesReader}.
 */
package jigsaw.files.places;
