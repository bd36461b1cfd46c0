/**
 * The one model of a rule: a filter, a summary and a bound, with an explanation of its verdicts.
 * Start at {@code Rule}. Each type is a package below this one, whose {@code RuleType} declares its
 * settings and supplies those parts. {@code Rulebook} is a mission made ready to evaluate.
 */
package jigsaw.core.rule;
