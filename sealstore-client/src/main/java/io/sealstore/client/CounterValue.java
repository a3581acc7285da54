package io.sealstore.client;

import io.sealstore.Key;

/**
 * A {@linkplain WriteOperations#addToCounter counter} as a transaction read it.
 *
 * @param key the counter's name
 * @param value the counter's value, which is not 0
 */
public record CounterValue(Key key, long value) {}
