/**
 * Joins the regions' parts of an answer by name. Each part is in the API's own JSON, and holds only
 * what its region is the home of, so that counts add up. Start at {@code RegionPart}.
 */
package jigsaw.regions.merge;
