/** Says why a verdict is what it is, and makes the rows of reports. Start at {@code Explainer}. */
package jigsaw.operator.explain;
