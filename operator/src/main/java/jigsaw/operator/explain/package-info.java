/** Says why a verdict is what it is. Start at {@code Explainer}. */
package jigsaw.operator.explain;
