/** The manager's REST API. */
@NullMarked
package io.schemafence.manager.api;

import org.jspecify.annotations.NullMarked;
