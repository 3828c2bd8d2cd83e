package io.schemafence.plugin.base;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import io.schemafence.plugin.memtable.EncodingDefects;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.log.FallbackCause;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.cassandra.db.compaction.OperationType;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.InitialSSTableAddedNotification;
import org.apache.cassandra.notifications.MemtableRenewedNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.notifications.TruncationNotification;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Decides which tables can have a base, and which events invalidate one. */
public final class BaseRules {
    /** If a table can purge a write sooner, renewals that anticipate its purges would cost more than the bases that those end. */
    private static final Duration MIN_ANTICIPATED_PURGE_AGE = Duration.ofMinutes(10);

    /** Above the age of any base. */
    private static final Duration UNLIMITED_AGE = Duration.ofSeconds(Integer.MAX_VALUE);

    /** The time for a renewal and for the one that precedes it. */
    private static final Duration RENEWAL_MARGIN = Duration.ofMinutes(30);

    /** These leave the result of every read unchanged. */
    static final Set<OperationType> NEUTRAL_OPERATIONS = Set.of(
            OperationType.COMPACTION,
            OperationType.MAJOR_COMPACTION,
            OperationType.TOMBSTONE_COMPACTION,
            OperationType.ANTICOMPACTION,
            OperationType.UPGRADE_SSTABLES,
            OperationType.RELOCATE,
            OperationType.GARBAGE_COLLECT,
            OperationType.INDEX_SUMMARY);

    private BaseRules() {}

    /** Returns why a table with this definition can have no base. */
    public static Optional<FallbackCause> findIneligibility(KeyspaceMetadata keyspace, TableMetadata table) {
        Memtable.Factory memtables = table.params.memtable.factory();
        if (SchemaConstants.isSystemKeyspace(keyspace.name)) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_SYSTEM_TABLE);
        } else if (MessagingService.current_version < MessagingService.VERSION_60) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_COMPATIBILITY_MODE);
        } else if (table.isView()) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_VIEW);
        } else if (table.requiresAccordSupport()) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_ACCORD);
        } else if (!keyspace.params.durableWrites
                || MemtableConfigurations.hasUnloggedMemtable()
                || memtables.streamToMemtable()) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_NOT_DURABLE);
        } else if (table.isCompactTable()) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_COMPACT_STORAGE);
        } else if (EncodingDefects.hasMisorderedColumn(table.regularAndStaticColumns())) {
            // The commit log lacks the deletions of such a column.
            return Optional.of(FallbackCause.FALLBACK_CAUSE_COLUMN_NAME);
        }
        return Optional.empty();
    }

    /** A stream applies its rows to such a table without the log. */
    static boolean hasViews(@Nullable KeyspaceMetadata keyspace, TableId tableId) {
        return keyspace != null && !Iterables.isEmpty(keyspace.views.forTable(tableId));
    }

    /**
     * Returns whether a renewal must start, so that it ends before the node can purge what was written after a base of age
     * {@code baseAge}. Such a purge makes the base invalid.
     */
    static boolean isExpiring(TableMetadata table, TableBase base, Duration baseAge, OptionalLong crashNanos) {
        return baseAge.compareTo(computeRenewalAge(table, base, crashNanos)) > 0;
    }

    /** {@code crashNanos} is that of {@code MutationLog.findCrashNanos}. */
    static Duration computeRenewalAge(TableMetadata table, TableBase base, OptionalLong crashNanos) {
        return CrashedBases.limitRenewalAge(computeRenewalAge(table), table.params.gcGraceSeconds, base, crashNanos);
    }

    /** Returns the age above which a base {@link #isExpiring}. */
    static Duration computeRenewalAge(TableMetadata table) {
        Duration purgeAge = Duration.ofSeconds(Math.max(table.params.gcGraceSeconds, table.params.defaultTimeToLive));
        return purgeAge.compareTo(MIN_ANTICIPATED_PURGE_AGE) < 0
                ? UNLIMITED_AGE
                : Comparators.max(purgeAge.dividedBy(2), purgeAge.minus(RENEWAL_MARGIN));
    }

    /** Returns whether {@code notification} reports a change of the table's rows that neither the log nor an added SSTable describes. */
    static boolean invalidatesBase(INotification notification) {
        if (notification instanceof SSTableListChangedNotification changed) {
            return !NEUTRAL_OPERATIONS.contains(changed.compactionType) && !isCleanup(notification);
        }
        return notification instanceof TruncationNotification
                || notification instanceof MemtableRenewedNotification
                || notification instanceof InitialSSTableAddedNotification;
    }

    /** Returns whether {@code notification} reports the removal of rows in other nodes' ranges. */
    static boolean isCleanup(INotification notification) {
        return notification instanceof SSTableListChangedNotification changed
                && changed.compactionType == OperationType.CLEANUP;
    }

    /**
     * Returns whether {@code after} cannot stand for {@code before} in a cut. A column that is added again can have another
     * type. A higher gc_grace_seconds ends a deliberate purge, whose bound would otherwise apply to all later bases.
     */
    static boolean invalidatesBase(TableMetadata before, TableMetadata after) {
        return after.params.gcGraceSeconds > before.params.gcGraceSeconds
                || before.droppedColumns.values().stream()
                        .anyMatch(dropped ->
                                !hasValueColumn(before, dropped.column) && hasValueColumn(after, dropped.column));
    }

    private static boolean hasValueColumn(TableMetadata table, ColumnMetadata dropped) {
        ColumnMetadata column = table.getColumn(dropped.name);
        return column != null && !column.isPrimaryKeyColumn();
    }
}
