/** Finds the objects of this node that the repository has lost, without a listing that delays a backup. */
@NullMarked
package io.schemafence.agent.audit;

import org.jspecify.annotations.NullMarked;
