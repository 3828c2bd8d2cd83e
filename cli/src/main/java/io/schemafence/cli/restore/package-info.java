/** The restore command. */
@NullMarked
package io.schemafence.cli.restore;

import org.jspecify.annotations.NullMarked;
