package io.schemafence.plugin.base;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.KnownBase;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.cassandra.schema.TableId;

/** The agent's bases at one version. Versions share most entries, so deriving or comparing one costs what differs. Immutable. */
public final class KnownBases {
    static final KnownBases EMPTY = new KnownBases(Map.of(), Map.of());

    /** Each version copies its overlay, and a larger one is merged into a copy of the shared map. */
    static final int MAX_OVERLAY_SIZE = 256;

    private final Map<TableId, TableBase> shared;

    /** Takes precedence over {@link #shared}. An empty value removes the base. */
    private final Map<TableId, Optional<TableBase>> overlay;

    private KnownBases(Map<TableId, TableBase> shared, Map<TableId, Optional<TableBase>> overlay) {
        this.shared = shared;
        this.overlay = overlay;
    }

    public Optional<TableBase> findBase(TableId tableId) {
        Optional<TableBase> changed = overlay.get(tableId);
        return changed == null ? Optional.ofNullable(shared.get(tableId)) : changed;
    }

    /** Returns these bases with the {@code known_bases} of {@code request}, and without its {@code removed_table_ids}. */
    KnownBases applyDelta(CutRequest request) {
        if (request.getKnownBasesCount() == 0 && request.getRemovedTableIdsCount() == 0) {
            return this;
        }
        Map<TableId, Optional<TableBase>> changes = new HashMap<>(overlay);
        for (ByteString id : request.getRemovedTableIdsList()) {
            changes.put(TableStores.parseTableId(id), Optional.empty());
        }
        for (KnownBase known : request.getKnownBasesList()) {
            changes.put(TableStores.parseTableId(known.getTableId()), Optional.of(known.getBase()));
        }
        if (changes.size() <= MAX_OVERLAY_SIZE) {
            return new KnownBases(shared, changes);
        }
        Map<TableId, TableBase> merged = new HashMap<>(shared);
        changes.forEach((tableId, base) -> merged.compute(tableId, (unused, old) -> base.orElse(null)));
        return new KnownBases(merged, Map.of());
    }

    /** Returns the tables whose bases differ from those of {@code other}, or that have a base in only one. */
    @SuppressWarnings("ReferenceEquality")
    Set<TableId> listChangedTables(KnownBases other) {
        if (other == this) {
            return Set.of();
        }
        Set<TableId> candidates = Sets.union(overlay.keySet(), other.overlay.keySet());
        if (shared != other.shared) {
            candidates = Sets.union(candidates, Sets.union(shared.keySet(), other.shared.keySet()));
        }
        return Sets.filter(candidates, tableId -> !findBase(tableId).equals(other.findBase(tableId)));
    }
}
