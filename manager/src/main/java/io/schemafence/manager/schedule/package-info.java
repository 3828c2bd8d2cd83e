/** Starts backups from cron schedules, and applies retention and cleanup after them. */
@NullMarked
package io.schemafence.manager.schedule;

import org.jspecify.annotations.NullMarked;
