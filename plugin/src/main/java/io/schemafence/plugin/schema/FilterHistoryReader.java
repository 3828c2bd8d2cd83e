package io.schemafence.plugin.schema;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.TreeMultimap;
import io.schemafence.plugin.schema.FilterHistory.FieldRename;
import io.schemafence.plugin.schema.MetadataLogReader.LogEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.LongBinaryOperator;
import java.util.regex.Pattern;
import org.apache.cassandra.audit.AuditLogContext;
import org.apache.cassandra.cql3.CQLStatement;
import org.apache.cassandra.cql3.FieldIdentifier;
import org.apache.cassandra.cql3.functions.FunctionName;
import org.apache.cassandra.exceptions.RequestExecutionException;
import org.apache.cassandra.schema.ViewMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives each {@link FilterHistory} from the metadata log, of which it reads each entry once, on demand. Thread-safe. */
final class FilterHistoryReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(FilterHistoryReader.class);

    /** Nodes log their own rendering of CREATE TABLE, which need not be valid CQL. */
    private static final Pattern RELEVANT_TEXT =
            Pattern.compile("(?is)\\A(?!CREATE TABLE ).*\\b(?:view|type|function)\\b");

    /** By KEYSPACE.VIEW. */
    private final TreeMultimap<String, Long> creationEpochs = TreeMultimap.create();

    private final ListMultimap<String, FieldRename> renamesByKeyspace = ArrayListMultimap.create();

    /** When each function was last created or replaced. A filter can call those of other keyspaces. */
    private final Map<FunctionName, Long> functionEpochs = new HashMap<>();

    /** A restore commits in bulk only while it has created every user table, so no view has an earlier history. */
    private final NavigableSet<Long> bulkEpochs = new TreeSet<>();

    /** The entries that are absent or unreadable, or that import the schema of Cassandra 5. */
    private final NavigableSet<Long> unknownEpochs = new TreeSet<>();

    private long lastEpoch;

    private final LogSource source;

    /** It answers while {@link #source} fails. It is separate, so that this reader later reads the gaps of its source. */
    private final @Nullable FilterHistoryReader fallback;

    /** Both functions take the first and the maximum epoch, as those of {@link MetadataLogReader} do. */
    record LogSource(BiFunction<Long, Long, List<LogEntry>> pages, LongBinaryOperator lastAbsentEpochs) {}

    FilterHistoryReader() {
        this(
                new LogSource(MetadataLogReader::readPage, MetadataLogReader::findLastAbsentEpoch),
                new FilterHistoryReader(
                        new LogSource(MetadataLogReader::readLocalPage, MetadataLogReader::findLastLocallyAbsentEpoch),
                        null));
    }

    FilterHistoryReader(LogSource source, @Nullable FilterHistoryReader fallback) {
        this.source = source;
        this.fallback = fallback;
    }

    /** Returns the history of {@code view}, which belongs to the schema of {@code epoch}. */
    FilterHistory readHistory(ViewMetadata view, long epoch) {
        // Cassandra evaluates a function in the node's current schema, which can be newer.
        return readHistory(
                view.keyspace(),
                view.name(),
                epoch,
                Math.max(epoch, ClusterMetadata.current().epoch.getEpoch()));
    }

    synchronized FilterHistory readHistory(String keyspace, String viewName, long epoch, long maxEpoch) {
        try {
            readEntries(maxEpoch);
        } catch (RequestExecutionException e) {
            LOGGER.warn("Cannot read the metadata log after epoch {}: {}", lastEpoch, e.toString());
            return fallback == null ? FilterHistory.UNKNOWN : fallback.readHistory(keyspace, viewName, epoch, maxEpoch);
        }
        long creationEpoch = Math.max(
                findLastEpoch(creationEpochs.get(keyspace + "." + viewName), epoch), findLastEpoch(bulkEpochs, epoch));
        return new FilterHistory(
                creationEpoch > findLastEpoch(unknownEpochs, lastEpoch),
                renamesByKeyspace.get(keyspace).stream()
                        .filter(change -> change.epoch() > creationEpoch && change.epoch() <= epoch)
                        .toList(),
                Set.copyOf(Maps.filterValues(functionEpochs, changeEpoch -> changeEpoch > creationEpoch)
                        .keySet()));
    }

    private static long findLastEpoch(NavigableSet<Long> epochs, long maxEpoch) {
        return Objects.requireNonNullElse(epochs.floor(maxEpoch), 0L);
    }

    private void readEntries(long maxEpoch) {
        while (lastEpoch < maxEpoch) {
            List<LogEntry> page = source.pages().apply(lastEpoch + 1, maxEpoch);
            if (page.isEmpty()) {
                lastEpoch = source.lastAbsentEpochs().applyAsLong(lastEpoch + 1, maxEpoch);
                unknownEpochs.add(lastEpoch);
            }
            page.forEach(this::recordEntry);
            lastEpoch += page.size();
        }
    }

    private void recordEntry(LogEntry entry) {
        try {
            switch (entry.kind()) {
                case INITIALIZE_CMS -> unknownEpochs.add(entry.epoch());
                case FORCE_SNAPSHOT -> bulkEpochs.add(entry.epoch());
                case SCHEMA_CHANGE ->
                    LoggedStatement.parseStatement(entry.transformation(), RELEVANT_TEXT)
                            .ifPresent(statement -> recordStatement(statement, entry.epoch()));
                default -> {}
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Cannot parse the metadata log entry of epoch {}: {}", entry.epoch(), e.toString());
            unknownEpochs.add(entry.epoch());
        }
    }

    @SuppressWarnings("unchecked")
    private void recordStatement(CQLStatement statement, long epoch) {
        AuditLogContext context = statement.getAuditLogContext();
        switch (context.auditLogEntryType) {
            case CREATE_VIEW -> creationEpochs.put(context.keyspace + "." + context.scope, epoch);
            case CREATE_FUNCTION -> functionEpochs.put(new FunctionName(context.keyspace, context.scope), epoch);
            case ALTER_TYPE -> {
                if (!statement.getClass().getSimpleName().equals("AddField")) {
                    var newNames = (Map<FieldIdentifier, FieldIdentifier>)
                            FilterConverter.requireField(statement, "renamedFields");
                    renamesByKeyspace.put(context.keyspace, new FieldRename(epoch, context.scope, newNames));
                }
            }
            default -> {}
        }
    }
}
