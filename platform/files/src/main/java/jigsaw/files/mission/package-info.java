/** Reads and writes the mission file and the roster. Start at {@code MissionReader}. */
package jigsaw.files.mission;
