package jigsaw.operator.access;

/**
 * The OpenID Connect provider whose word the cluster takes for who somebody is.
 *
 * @param sinceMs when it was named. Sessions from before then have ended
 */
public record SignOnProvider(String issuer, String clientId, long sinceMs) {}
