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

    /** Returns the oldest runs that are due to be merged. They have one level, and levels descend along the log. */
    Optional<List<RetainedRun>> findMergeSources() {
        int lengthInFinalRuns = listRuns(MergeLevel.FINAL).size()
                + listRuns(MergeLevel.MERGED).size() / MergeLevel.MERGED.getSourceCount();
        return findSources(MergeLevel.UNMERGED)
                .or(() -> findSources(MergeLevel.MERGED)
                        .filter(unused -> lengthInFinalRuns >= MIN_LOG_TO_FINAL_RUN_RATIO));
    }

    /** Changes nothing if one of {@code sources} was dropped, because cleanup may have deleted its packs. */
    RunList replaceRuns(List<RetainedRun> sources, RetainedRun merged) {
        int index = Collections.indexOfSubList(runs, sources);
        if (index < 0) {
            return this;
        }
        List<RetainedRun> result = new ArrayList<>(runs);
        result.subList(index, index + sources.size()).clear();
        result.add(
                index,
                merged.toBuilder()
                        .setLevel(MergeLevel.of(sources.get(0)).getNext().getNumber())
                        .build());
        return new RunList(logId, start, result);
    }

    private Optional<List<RetainedRun>> findSources(MergeLevel level) {
        return Optional.of(listRuns(level))
                .filter(sources -> sources.size() >= level.getSourceCount())
                .map(sources -> sources.subList(0, level.getSourceCount()));
    }

    /** Omits an empty last run, which {@link #appendRun} may replace. */
    private List<RetainedRun> listRuns(MergeLevel level) {
        return runs.subList(0, runs.size() - (endsWithEmptyRun() ? 1 : 0)).stream()
                .filter(run -> run.getLevel() == level.getNumber())
                .toList();
    }

    private boolean endsWithEmptyRun() {
        return !runs.isEmpty() && !runs.get(runs.size() - 1).getRun().hasIndex();
    }
}
