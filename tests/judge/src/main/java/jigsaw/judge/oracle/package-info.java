/**
 * The rules applied naively to a whole trace at once. It shares only data types with the engine, so
 * that one mistake is unlikely to be in both.
 */
package jigsaw.judge.oracle;
