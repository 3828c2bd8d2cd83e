package io.schemafence.plugin.restore;

import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.io.sstable.format.Version;

/** Builds one staged SSTable. It uses neither the node's schema nor its ring, so it also runs outside a node. */
final class SstableBuilder {
    private SstableBuilder() {}

    static StagedSstable buildSstable(BuildSstableRequest request) throws IOException {
        TableLayout layout = new TableLayout(request.getTable());
        try (InputFiles files = new InputFiles(request.getStreamSocket())) {
            if (request.getAdoptInput()) {
                SstableSource source = new SstableSource(files, request.getInputs(0), layout);
                if (SstableAdoption.isAdoptable(source, request.getInputs(0))) {
                    return SstableAdoption.adoptSstable(source, request);
                }
            }
            List<PartitionSource> sources = new ArrayList<>();
            for (MergeInput input : request.getInputsList()) {
                sources.add(
                        input.getMemtableImage()
                                ? new MemtableImageSource(files, input, layout)
                                : new SstableSource(files, input, layout));
            }
            // Outside a node, the result gets a version that the source cluster could read.
            Version version = DatabaseDescriptor.isDaemonInitialized()
                    ? DatabaseDescriptor.getSelectedSSTableFormat().getLatestVersion()
                    : sources.get(sources.size() - 1).getVersion();
            return new SstableMerge(request, layout.getMetadata(), sources).writeSstable(version);
        } catch (IOError e) {
            // Cassandra's iterators and writers report I/O failures as errors, which must not reach its failure policy.
            throw new IOException(e.toString(), e);
        }
    }
}
