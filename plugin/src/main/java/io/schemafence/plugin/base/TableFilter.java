package io.schemafence.plugin.base;

import java.util.function.Predicate;
import org.apache.cassandra.schema.TableMetadata;

/** Selects the tables of a plan. Filters with equal values of {@code key} give the same result for a definition. */
public record TableFilter(Object key, Predicate<TableMetadata> predicate) {}
