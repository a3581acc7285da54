/** The cluster file, which servers, clients and tools share. */
@NullMarked
package io.sealstore.client.config;

import org.jspecify.annotations.NullMarked;
