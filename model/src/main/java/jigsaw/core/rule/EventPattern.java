package jigsaw.core.rule;

import java.util.Map;

/**
 * The events that a rule picks by their type and fields, as its author wrote them.
 *
 * @param typeKey the rule's key that gives the type
 * @param fieldsKey the rule's key that gives the fields
 */
public record EventPattern(
    String typeKey, String type, String fieldsKey, Map<String, String> fields) {}
