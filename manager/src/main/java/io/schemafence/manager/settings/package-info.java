/** The configuration of a manager. */
@NullMarked
package io.schemafence.manager.settings;

import org.jspecify.annotations.NullMarked;
