/** Decides whether the saved replicas hold every token range. */
@NullMarked
package io.schemafence.manager.coverage;

import org.jspecify.annotations.NullMarked;
