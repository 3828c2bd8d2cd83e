/** What a root manifest says about the replicas that count toward coverage. */
@NullMarked
package io.schemafence.repository.coverage;

import org.jspecify.annotations.NullMarked;
