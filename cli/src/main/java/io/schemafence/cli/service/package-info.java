/** Commands that run an agent or a manager in the foreground. */
@NullMarked
package io.schemafence.cli.service;

import org.jspecify.annotations.NullMarked;
