/** Prometheus metrics. */
@NullMarked
package io.schemafence.manager.metrics;

import org.jspecify.annotations.NullMarked;
