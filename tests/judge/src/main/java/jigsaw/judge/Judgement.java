package jigsaw.judge;

import java.util.Map;
import jigsaw.core.verdict.Answer;

/**
 * The judge's result. Its timing counts only if the findings passed.
 *
 * @param answers how many final verdicts, of one rule, place and window each, had each answer
 */
public record Judgement(Findings findings, Map<Answer, Long> answers, Timing timing) {}
