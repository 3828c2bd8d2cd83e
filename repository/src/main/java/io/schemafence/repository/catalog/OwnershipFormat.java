package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;

import java.util.List;

/** The stored form of cluster identities and of the events about ownership. */
final class OwnershipFormat {
    static final StoredType<ClusterIdentity> CLUSTER = StoredType.ofObject(
            (cluster, fields) -> fields.put("name", TEXT, cluster.name())
                    .put("node_fingerprints", listOf(TEXT), cluster.nodeFingerprints()),
            fields -> new ClusterIdentity(fields.get("name", TEXT), fields.get("node_fingerprints", listOf(TEXT))));

    static final List<EventType<?>> EVENT_TYPES = List.of(new EventType<>(
            "repository_adopted",
            OwnershipEvents.RepositoryAdopted.class,
            StoredType.ofObject(
                    (event, fields) -> fields.put("cluster", CLUSTER, event.cluster()),
                    fields -> new OwnershipEvents.RepositoryAdopted(fields.get("cluster", CLUSTER))),
            OwnershipRules::validateAdoption,
            OwnershipRules::applyAdoption));

    private OwnershipFormat() {}
}
