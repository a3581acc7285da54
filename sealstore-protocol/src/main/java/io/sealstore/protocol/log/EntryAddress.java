package io.sealstore.protocol.log;

/** Says under which key, and at which stripe, a released entry is stored. */
public record EntryAddress(long epoch, int stripeIndex, long offset) {}
