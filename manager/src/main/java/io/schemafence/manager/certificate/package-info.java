/** The private certificate authority that issues the credentials of managers and agents. */
@NullMarked
package io.schemafence.manager.certificate;

import org.jspecify.annotations.NullMarked;
