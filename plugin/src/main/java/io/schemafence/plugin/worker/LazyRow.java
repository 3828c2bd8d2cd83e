package io.schemafence.plugin.worker;

import com.google.common.base.Function;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.cassandra.db.DeletionPurger;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.LivenessInfo;
import org.apache.cassandra.db.filter.ColumnFilter;
import org.apache.cassandra.db.rows.AbstractRow;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.CellPath;
import org.apache.cassandra.db.rows.ColumnData;
import org.apache.cassandra.db.rows.ComplexColumnData;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.BiLongAccumulator;
import org.apache.cassandra.utils.LongAccumulator;
import org.apache.cassandra.utils.SearchIterator;
import org.apache.cassandra.utils.memory.Cloner;

/** A row that is decoded when someone asks for its cells. */
abstract class LazyRow extends AbstractRow {
    /** Returns the same row at each call. */
    abstract Row decodeRow();

    @Override
    public Collection<ColumnMetadata> columns() {
        return decodeRow().columns();
    }

    @Override
    public boolean hasLiveData(long nowInSec, boolean enforceStrictLiveness) {
        return decodeRow().hasLiveData(nowInSec, enforceStrictLiveness);
    }

    @Override
    public Cell<?> getCell(ColumnMetadata column) {
        return decodeRow().getCell(column);
    }

    @Override
    public Cell<?> getCell(ColumnMetadata column, CellPath path) {
        return decodeRow().getCell(column, path);
    }

    @Override
    public ComplexColumnData getComplexColumnData(ColumnMetadata column) {
        return decodeRow().getComplexColumnData(column);
    }

    @Override
    public ColumnData getColumnData(ColumnMetadata column) {
        return decodeRow().getColumnData(column);
    }

    @Override
    public Iterable<Cell<?>> cells() {
        return decodeRow().cells();
    }

    @Override
    public Collection<ColumnData> columnData() {
        return decodeRow().columnData();
    }

    @Override
    public Iterator<ColumnData> iterator() {
        return decodeRow().iterator();
    }

    @Override
    public Iterable<Cell<?>> cellsInLegacyOrder(TableMetadata metadata, boolean reversed) {
        return decodeRow().cellsInLegacyOrder(metadata, reversed);
    }

    @Override
    public int columnCount() {
        return decodeRow().columnCount();
    }

    @Override
    public boolean hasComplexDeletion() {
        return decodeRow().hasComplexDeletion();
    }

    @Override
    public boolean hasComplex() {
        return decodeRow().hasComplex();
    }

    @Override
    public boolean hasDeletion(long nowInSec) {
        return decodeRow().hasDeletion(nowInSec);
    }

    @Override
    public SearchIterator<ColumnMetadata, ColumnData> searchIterator() {
        return decodeRow().searchIterator();
    }

    @Override
    public Row filter(ColumnFilter filter, TableMetadata metadata) {
        return decodeRow().filter(filter, metadata);
    }

    @Override
    public Row filter(
            ColumnFilter filter, DeletionTime activeDeletion, boolean setActiveDeletionToRow, TableMetadata metadata) {
        return decodeRow().filter(filter, activeDeletion, setActiveDeletionToRow, metadata);
    }

    @Override
    public Row transformAndFilter(LivenessInfo info, Deletion deletion, Function<ColumnData, ColumnData> function) {
        return decodeRow().transformAndFilter(info, deletion, function);
    }

    @Override
    public Row transformAndFilter(Function<ColumnData, ColumnData> function) {
        return decodeRow().transformAndFilter(function);
    }

    @Override
    public Row clone(Cloner cloner) {
        return decodeRow().clone(cloner);
    }

    @Override
    public Row purge(DeletionPurger purger, long nowInSec, boolean enforceStrictLiveness) {
        return decodeRow().purge(purger, nowInSec, enforceStrictLiveness);
    }

    @Override
    public Row withOnlyQueriedData(ColumnFilter filter) {
        return decodeRow().withOnlyQueriedData(filter);
    }

    @Override
    public Row purgeDataOlderThan(long timestamp, boolean enforceStrictLiveness) {
        return decodeRow().purgeDataOlderThan(timestamp, enforceStrictLiveness);
    }

    @Override
    public Row markCounterLocalToBeCleared() {
        return decodeRow().markCounterLocalToBeCleared();
    }

    @Override
    public Row updateAllTimestamp(long newTimestamp) {
        return decodeRow().updateAllTimestamp(newTimestamp);
    }

    @Override
    @SuppressWarnings("rawtypes") // As in the interface.
    public Row updateTimesAndPathsForAccord(
            Function<Cell, CellPath> pathFunction, long newTimestamp, long newLocalDeletionTime) {
        return decodeRow().updateTimesAndPathsForAccord(pathFunction, newTimestamp, newLocalDeletionTime);
    }

    @Override
    public Row withRowDeletion(DeletionTime deletion) {
        return decodeRow().withRowDeletion(deletion);
    }

    @Override
    public long unsharedHeapSizeExcludingData() {
        return decodeRow().unsharedHeapSizeExcludingData();
    }

    @Override
    public long unsharedHeapSize() {
        return decodeRow().unsharedHeapSize();
    }

    @Override
    public void apply(Consumer<ColumnData> function) {
        decodeRow().apply(function);
    }

    @Override
    public <A> void apply(BiConsumer<A, ColumnData> function, A argument) {
        decodeRow().apply(function, argument);
    }

    @Override
    public long accumulate(LongAccumulator<ColumnData> accumulator, long initialValue) {
        return decodeRow().accumulate(accumulator, initialValue);
    }

    @Override
    public long accumulate(
            LongAccumulator<ColumnData> accumulator,
            Comparator<ColumnData> comparator,
            ColumnData from,
            long initialValue) {
        return decodeRow().accumulate(accumulator, comparator, from, initialValue);
    }

    @Override
    public <A> long accumulate(BiLongAccumulator<A, ColumnData> accumulator, A argument, long initialValue) {
        return decodeRow().accumulate(accumulator, argument, initialValue);
    }

    @Override
    public <A> long accumulate(
            BiLongAccumulator<A, ColumnData> accumulator,
            A argument,
            Comparator<ColumnData> comparator,
            ColumnData from,
            long initialValue) {
        return decodeRow().accumulate(accumulator, argument, comparator, from, initialValue);
    }
}
