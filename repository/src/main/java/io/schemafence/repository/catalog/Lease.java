package io.schemafence.repository.catalog;

/**
 * Names the manager that runs an operation. Leases avoid duplicate work; safety does not depend on them.
 *
 * @param generation the catalog position at which the manager acquired the lease
 */
public record Lease(String managerId, long generation) {}
