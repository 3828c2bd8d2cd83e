/** The entry point to a repository: its settings, its object store and its catalog. */
@NullMarked
package io.schemafence.repository;

import org.jspecify.annotations.NullMarked;
