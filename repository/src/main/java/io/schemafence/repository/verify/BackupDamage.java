package io.schemafence.repository.verify;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.catalog.Damage;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.UnrestorableTables;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Which nodes' files of which tables are damaged in one backup. Thread-safe. */
public final class BackupDamage {
    /** Beyond this many pairs of table and node, a further node counts as damaged for all tables. */
    private static final int MAX_PAIR_COUNT = 10_000;

    private final SetMultimap<TableId, HostId> hostsByTable = HashMultimap.create();
    private final Set<HostId> hostsOfAllTables = new HashSet<>();
    private @Nullable String firstKey;
    private boolean metadataDamaged;
    private boolean roleCopyDamaged;

    /** Returns the nodes that have a missing or corrupt file of the table. */
    public synchronized Set<HostId> getDamagedHosts(TableId tableId) {
        return Set.copyOf(Sets.union(hostsByTable.get(tableId), hostsOfAllTables));
    }

    /** Adds a damaged root manifest or schema. */
    synchronized void addMetadata(String key) {
        addKey(key);
        metadataDamaged = true;
    }

    synchronized void addRoleCopy(String key) {
        addKey(key);
        roleCopyDamaged = true;
    }

    /** Adds a damaged object of a node whose tables cannot be told. */
    synchronized void addNode(String key, HostId hostId) {
        addKey(key);
        hostsOfAllTables.add(hostId);
    }

    synchronized void addTable(String key, HostId hostId, TableId tableId) {
        addKey(key);
        if (hostsByTable.size() < MAX_PAIR_COUNT) {
            hostsByTable.put(tableId, hostId);
        } else {
            hostsOfAllTables.add(hostId);
        }
    }

    /** Returns the catalog's summary, or empty if nothing is damaged. */
    synchronized Optional<Damage> summarizeDamage(Function<Set<TableId>, Set<String>> nameResolver) {
        if (firstKey == null || metadataDamaged || !hostsOfAllTables.isEmpty()) {
            return Optional.ofNullable(firstKey).map(Damage::ofAllTables);
        }
        Set<String> globs = new HashSet<>(nameResolver.apply(hostsByTable.keySet()));
        if (roleCopyDamaged) {
            globs.add(SystemKeyspaces.AUTH + ".*");
        }
        return Optional.of(
                new Damage(firstKey, new UnrestorableTables(Maps.toMap(globs, glob -> ReasonCode.OBJECTS_DAMAGED))));
    }

    private void addKey(String key) {
        firstKey = firstKey == null ? key : Comparators.min(firstKey, key);
    }
}
