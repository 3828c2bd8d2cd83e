/** Operator controls, retention, status and the audit log. */
@NullMarked
package io.schemafence.cli.control;

import org.jspecify.annotations.NullMarked;
