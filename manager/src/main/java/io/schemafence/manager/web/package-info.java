/** The manager's web page. */
@NullMarked
package io.schemafence.manager.web;

import org.jspecify.annotations.NullMarked;
