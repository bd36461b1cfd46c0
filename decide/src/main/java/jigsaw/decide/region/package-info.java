/**
 * What a decider exports to other regions, and imports from them. The decider still calls this
 * code, which belongs in the module {@code regions}.
 */
package jigsaw.decide.region;
