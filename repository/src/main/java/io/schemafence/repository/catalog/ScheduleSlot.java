package io.schemafence.repository.catalog;

import java.time.Instant;

/** One scheduled time of a named schedule. */
public record ScheduleSlot(String scheduleName, Instant time) {}
