package io.schemafence.agent.base;

import com.google.common.collect.Lists;
import io.schemafence.agent.log.RunObjects;
import io.schemafence.agent.log.StoredLog;
import io.schemafence.agent.reuse.UsableObjects;
import io.schemafence.protocol.log.LogPosition;
import java.util.List;

/** Selects from the contiguous runs of one log. */
final class RunRanges {
    private RunRanges() {}

    /** Returns the position after which every run of {@code lease} has only usable {@code objects}. */
    static LogPosition findUsableStart(StoredLog.RunLease lease, UsableObjects objects) {
        if (areUsable(lease.listRuns(), objects)) {
            return lease.getStart();
        }
        return Lists.reverse(lease.listRuns()).stream()
                .filter(run -> !areUsable(List.of(run), objects))
                .findFirst()
                .map(run -> new LogPosition(run.run().getEnd()))
                .orElse(lease.getStart());
    }

    /** Returns the position up to which the log was stored when {@code lease} began. */
    static LogPosition getStoredEnd(StoredLog.RunLease lease) {
        return lease.listRuns().isEmpty()
                ? lease.getStart()
                : new LogPosition(Lists.reverse(lease.listRuns()).get(0).run().getEnd());
    }

    /** Returns the runs that hold the positions after {@code start} up to {@code end}. */
    static List<StoredLog.StoredRun> selectRuns(List<StoredLog.StoredRun> runs, LogPosition start, LogPosition end) {
        return runs.stream()
                .filter(run -> run.run().getEnd() > start.value() && run.run().getStart() < end.value())
                .toList();
    }

    static boolean areUsable(List<StoredLog.StoredRun> runs, UsableObjects objects) {
        return RunObjects.areUsable(
                runs.stream().flatMap(run -> run.objects().stream()).toList(), objects);
    }
}
