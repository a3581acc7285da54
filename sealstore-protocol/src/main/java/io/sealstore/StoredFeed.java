package io.sealstore;

/**
 * A named feed as the cluster stores it.
 *
 * @param position every change through it has been acknowledged
 */
public record StoredFeed(FeedDefinition definition, Position position) {}
