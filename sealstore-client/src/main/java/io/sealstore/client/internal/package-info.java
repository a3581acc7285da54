/**
 * The client as a deterministic state machine, in three layers: {@code transaction} uses {@code
 * request}, which uses {@code connection}. Applications must not use these packages.
 */
@NullMarked
package io.sealstore.client.internal;

import org.jspecify.annotations.NullMarked;
