/**
 * The whole system under random faults, repeatable from a seed. {@code Simulation} runs one seed
 * and {@code Sweep} many. {@code Invariant} lists what must hold.
 */
package jigsaw.simulation;
