package io.schemafence.testnode;

import java.io.IOException;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogReplayer;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.service.StorageService;

/** Simulates a commit log replay that fails halfway. Created over JMX. */
public final class InterruptedReplay implements InterruptedReplayMBean {
    @Override
    public void replaySegment(String path) throws IOException {
        CommitLogReplayer.construct(CommitLog.instance, StorageService.instance.getLocalHostUUID())
                .replayPath(new File(path), true);
    }
}
