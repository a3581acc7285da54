package io.sealstore.protocol.log;

/** Where a node of a cluster file listens, and whether it is a gateway that may be stopped. */
public record NodeAddress(String id, String host, int port, boolean isElastic) {}
