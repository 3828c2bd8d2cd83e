/** Controls continuous backup: the upload sessions, and what each agent stores under them. */
@NullMarked
package io.schemafence.manager.continuous;

import org.jspecify.annotations.NullMarked;
