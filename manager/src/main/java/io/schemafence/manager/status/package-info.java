/** The health of the cluster, the managers and the repository, with a remedy for each problem. */
@NullMarked
package io.schemafence.manager.status;

import org.jspecify.annotations.NullMarked;
