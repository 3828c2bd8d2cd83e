package io.schemafence.plugin.restore;

import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Set;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.SequenceBasedSSTableId;
import org.apache.cassandra.io.sstable.format.SSTableFormat;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.util.File;

/** Interprets the common prefix of an SSTable's file names, such as "oa-12-big". */
final class SstableName {
    private SstableName() {}

    static Version parseVersion(String name) {
        String[] parts = name.split("-");
        SSTableFormat<?, ?> format =
                parts.length == 3 ? DatabaseDescriptor.getSSTableFormats().get(parts[2]) : null;
        if (format == null || !Version.validate(parts[0])) {
            throw new IllegalArgumentException("'" + name + "' is not the name of an SSTable in a known format");
        }
        return format.getVersion(parts[0]);
    }

    static Descriptor createOutputDescriptor(BuildSstableRequest request, Version version) {
        return new Descriptor(
                version,
                new File(request.getOutputDirectory()),
                request.getTable().getKeyspace(),
                request.getTable().getName(),
                new SequenceBasedSSTableId(request.getOutputSequence()));
    }

    static StagedSstable describeFiles(Descriptor descriptor, Set<Component> components) throws IOException {
        StagedSstable.Builder staged = StagedSstable.newBuilder()
                .setDirectory(descriptor.directory.path())
                .setName(descriptor.baseFile().name());
        for (Component component : components) {
            staged.putComponentSizes(
                    component.name(), Files.size(descriptor.fileFor(component).toPath()));
        }
        return staged.build();
    }
}
