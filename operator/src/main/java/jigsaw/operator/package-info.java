/**
 * What operators use beyond raw verdicts, in the packages below. This one serves the web console's
 * files and saves state that can be worked out again.
 */
package jigsaw.operator;
