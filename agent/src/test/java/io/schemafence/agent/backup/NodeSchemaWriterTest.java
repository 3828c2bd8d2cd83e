package io.schemafence.agent.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.upload.FirstAttemptLosingStore;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.RawSchema;
import io.schemafence.protocol.plugin.RawSchemaFile;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeSchemaWriterTest {
    @Test
    void referencesTheAcknowledgedKeyAfterARetry(@TempDir Path directory) throws IOException {
        ObjectStore store = new FirstAttemptLosingStore(new MemoryObjectStore());
        ReuseScope scope = new ReuseScope(
                new HostId(new UUID(1, 1)), BackupId.generate(), List.of(), List.of(), Set.of(), Duration.ZERO, false);
        ClusterSchema schema = ClusterSchema.newBuilder().setEpoch(7).build();
        Path dumpFile = Files.writeString(directory.resolve("dump"), "metadata");
        NodeManifest.Builder manifest = NodeManifest.newBuilder();

        new NodeSchemaWriter(store, scope, manifest)
                .writeSchema(RawSchema.newBuilder()
                        .setSchema(schema)
                        .addFiles(RawSchemaFile.newBuilder().setName("dump").setPath(dumpFile.toString()))
                        .build());

        Path outputFile = directory.resolve("output");
        Extent schemaExtent = manifest.getNodeSchema().getSchema().getExtents(0);
        new PackReader(store).copyExtent(schemaExtent, MoreFiles.asByteSink(outputFile));
        assertThat(outputFile).hasBinaryContent(schema.toByteArray());
        new PackReader(store)
                .copyExtent(manifest.getNodeSchema().getRawFiles(0).getExtents(0), MoreFiles.asByteSink(outputFile));
        assertThat(outputFile).hasContent("metadata");
        assertThat(ReferencedObjects.of(manifest.build()).streamKeys())
                .containsExactly(schemaExtent.getBlob().getKey());
    }
}
