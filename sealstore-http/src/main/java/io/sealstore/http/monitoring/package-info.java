/** Prometheus metrics, health and readiness probes, and the status page. */
@NullMarked
package io.sealstore.http.monitoring;

import org.jspecify.annotations.NullMarked;
