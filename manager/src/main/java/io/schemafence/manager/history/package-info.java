/** Questions about past backups that the repository alone answers: schemas, tables and the audit log. */
@NullMarked
package io.schemafence.manager.history;

import org.jspecify.annotations.NullMarked;
