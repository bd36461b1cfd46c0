package jigsaw.agent.news;

/** The names of a rule that an action would break, and of the place at which it would. */
public record WouldBreak(String rule, String place) {}
