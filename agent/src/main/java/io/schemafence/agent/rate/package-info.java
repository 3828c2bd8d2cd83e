/** Limits the upload rate by the node's client latency, the backup's deadline and the operator's cap. */
@NullMarked
package io.schemafence.agent.rate;

import org.jspecify.annotations.NullMarked;
