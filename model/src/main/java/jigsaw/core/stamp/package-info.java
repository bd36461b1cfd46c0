/** Notes when evidence passes each step of its way to a verdict, for {@code benchmarks/phases}. */
package jigsaw.core.stamp;
