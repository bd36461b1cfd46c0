/** A verdict as JSON for programs and as a sentence for people. */
package jigsaw.files.verdict;
