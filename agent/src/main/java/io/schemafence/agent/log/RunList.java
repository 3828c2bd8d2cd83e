package io.schemafence.agent.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.schemafence.protocol.log.RetainedRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The stored runs of one log, which are contiguous from the position {@code start}. */
record RunList(String logId, long start, List<RetainedRun> runs) {
    /** A run is dropped only as a whole, so a final one may span at most a quarter of the retained log. */
    private static final int MIN_LOG_TO_FINAL_RUN_RATIO = 4;

    /** A reader parses a run's whole index, which takes about 8 MB of heap for this many entries. */
    static final int MAX_MERGED_ENTRY_COUNT = 65_536;

    /** Consecutive runs of one level, and the level of their merge. */
    record Merge(List<RetainedRun> sources, MergeLevel level) {}

    RunList {
        runs = List.copyOf(runs);
        long end = start;
        for (RetainedRun run : runs) {
            checkArgument(
                    run.getRun().getStart() == end,
                    "a run of log %s starts at position %s, expected %s",
                    logId,
                    run.getRun().getStart(),
                    end);
            end = run.getRun().getEnd();
        }
    }

    long getEnd() {
        return runs.isEmpty() ? start : runs.get(runs.size() - 1).getRun().getEnd();
    }

    /** Joins consecutive runs that have no object, so that an idle log does not grow. */
    RunList appendRun(RetainedRun run) {
        List<RetainedRun> result = new ArrayList<>(runs);
        if (endsWithEmptyRun() && !run.getRun().hasIndex() && run.getRun().getStart() == getEnd()) {
            RetainedRun.Builder last = result.remove(result.size() - 1).toBuilder();
            last.getRunBuilder().setEnd(run.getRun().getEnd());
            result.add(last.build());
        } else {
            result.add(run);
        }
        return new RunList(logId, start, result);
    }

    /** Omits the runs that end at or before {@code position}. */
    RunList dropRunsBefore(long position) {
        List<RetainedRun> result =
                runs.stream().filter(run -> run.getRun().getEnd() > position).toList();
        return new RunList(
                logId, result.isEmpty() ? getEnd() : result.get(0).getRun().getStart(), result);
    }

    /** Returns the oldest runs that are due to be merged. */
    Optional<Merge> findMerge() {
        long lengthInFinalRuns =
                countRuns(MergeLevel.FINAL) + countRuns(MergeLevel.MERGED) / MergeLevel.MERGED.getSourceCount();
        return findMerge(MergeLevel.UNMERGED)
                .or(() ->
                        findMerge(MergeLevel.MERGED).filter(unused -> lengthInFinalRuns >= MIN_LOG_TO_FINAL_RUN_RATIO));
    }

    /** Changes nothing if one of the sources was dropped, because cleanup may have deleted its packs. */
    RunList replaceRuns(Merge merge, RetainedRun merged) {
        int index = Collections.indexOfSubList(runs, merge.sources());
        if (index < 0) {
            return this;
        }
        List<RetainedRun> result = new ArrayList<>(runs);
        result.subList(index, index + merge.sources().size()).clear();
        result.add(index, merged.toBuilder().setLevel(merge.level().getNumber()).build());
        return new RunList(logId, start, result);
    }

    /** Returns how many runs of {@code level} this log merges. It depends on the random ID, so that nodes merge at different times. */
    int computeSourceCount(MergeLevel level) {
        return level.getSourceCount() - Math.floorMod(logId.hashCode(), level.getSourceCount() / 4 + 1);
    }

    /** Omits an empty last run, which {@link #appendRun} may replace. */
    private Optional<Merge> findMerge(MergeLevel level) {
        List<RetainedRun> sources = new ArrayList<>();
        long entryCount = 0;
        for (RetainedRun run : runs.subList(0, runs.size() - (endsWithEmptyRun() ? 1 : 0))) {
            boolean exceedsLimit = entryCount + run.getEntryCount() > MAX_MERGED_ENTRY_COUNT;
            if (run.getLevel() == level.getNumber() && exceedsLimit && sources.size() > 1) {
                return Optional.of(new Merge(sources, MergeLevel.FINAL));
            }
            if (run.getLevel() != level.getNumber() || exceedsLimit) {
                sources.clear();
                entryCount = 0;
            }
            if (run.getLevel() == level.getNumber()) {
                sources.add(run);
                entryCount += run.getEntryCount();
            }
            if (sources.size() == computeSourceCount(level)) {
                return Optional.of(new Merge(sources, level.getNext()));
            }
        }
        return Optional.empty();
    }

    private long countRuns(MergeLevel level) {
        return runs.stream().filter(run -> run.getLevel() == level.getNumber()).count();
    }

    private boolean endsWithEmptyRun() {
        return !runs.isEmpty() && !runs.get(runs.size() - 1).getRun().hasIndex();
    }
}
