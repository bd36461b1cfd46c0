/**
 * Reads text as people save it: encodings, CSV, YAML, JSON Lines, times and numbers. A fault is
 * reported with its file and line.
 */
package jigsaw.files.text;
