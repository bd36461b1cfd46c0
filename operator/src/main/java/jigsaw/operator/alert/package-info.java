/** Posts incidents to webhooks, at least once. Start at {@code Dispatcher}. */
package jigsaw.operator.alert;
