/** Records the classes that commands load, for the class data archives. */
@NullMarked
package io.schemafence.cli.training;

import org.jspecify.annotations.NullMarked;
