/**
 * Bundles the signed evidence for a place's verdicts ({@code Prover}), and checks a bundle with no
 * cluster ({@code Verifier}).
 */
package jigsaw.operator.proof;
