/** The numbered log that is the only authority on what a repository holds, and the state that it defines. */
@NullMarked
package io.schemafence.repository.catalog;

import org.jspecify.annotations.NullMarked;
