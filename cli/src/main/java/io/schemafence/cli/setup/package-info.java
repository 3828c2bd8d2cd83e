/** Commands that create and check configuration and credentials. */
@NullMarked
package io.schemafence.cli.setup;

import org.jspecify.annotations.NullMarked;
