/** Results on stdout, and progress and logs on stderr. */
@NullMarked
package io.schemafence.cli.output;

import org.jspecify.annotations.NullMarked;
