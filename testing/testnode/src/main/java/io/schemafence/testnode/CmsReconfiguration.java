package io.schemafence.testnode;

import java.util.Set;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.sequences.InProgressSequences;
import org.apache.cassandra.tcm.sequences.ReconfigureCMS;
import org.apache.cassandra.tcm.transformations.cms.PrepareCMSReconfiguration;

/** Holds a reconfiguration of the CMS between its steps. Created over JMX. */
public final class CmsReconfiguration implements CmsReconfigurationMBean {
    @Override
    public void startReconfiguration(String memberCount) {
        ReplicationParams replication = ReplicationParams.simpleMeta(
                Integer.parseInt(memberCount),
                ClusterMetadata.current().directory.knownDatacenters());
        ClusterMetadataService.instance().commit(new PrepareCMSReconfiguration.Complex(replication, Set.of()));
    }

    @Override
    public boolean executeStep() {
        var sequence = ClusterMetadata.current().inProgressSequences.get(ReconfigureCMS.SequenceKey.instance);
        if (!InProgressSequences.resume(sequence)) {
            throw new IllegalStateException("cannot execute " + sequence);
        }
        return ClusterMetadata.current().inProgressSequences.contains(ReconfigureCMS.SequenceKey.instance);
    }
}
