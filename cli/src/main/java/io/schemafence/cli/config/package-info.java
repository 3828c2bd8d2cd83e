/** Reads schemafence.yaml into the settings of each component. */
@NullMarked
package io.schemafence.cli.config;

import org.jspecify.annotations.NullMarked;
