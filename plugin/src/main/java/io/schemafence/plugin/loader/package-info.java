/** Loads the plugin into its own class loader, at start or by the attach API. */
@NullMarked
package io.schemafence.plugin.loader;

import org.jspecify.annotations.NullMarked;
