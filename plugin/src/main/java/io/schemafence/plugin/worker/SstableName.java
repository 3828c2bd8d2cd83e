package io.schemafence.plugin.worker;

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
public final class SstableName {
    private SstableName() {}

    public static Version parseVersion(String name) {
        String[] parts = name.split("-", -1);
        if (parts.length != 3) {
            throw new IllegalArgumentException("'" + name + "' is not the name of an SSTable");
        }
        return parseVersion(parts[2], parts[0]);
    }

    static Version parseVersion(String formatName, String version) {
        SSTableFormat<?, ?> format = DatabaseDescriptor.getSSTableFormats().get(formatName);
        if (format == null || !Version.validate(version)) {
            throw new IllegalArgumentException(
                    "Version '" + version + "' of the SSTable format '" + formatName + "' is unknown");
        }
        return format.getVersion(version);
    }

    static Descriptor createOutputDescriptor(BuildSstableRequest request, Version version, int sequence) {
        return new Descriptor(
                version,
                new File(request.getOutputDirectory()),
                request.getTable().getKeyspace(),
                request.getTable().getName(),
                new SequenceBasedSSTableId(sequence));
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
