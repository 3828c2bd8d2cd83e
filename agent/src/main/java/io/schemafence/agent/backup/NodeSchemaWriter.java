package io.schemafence.agent.backup;

import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.upload.ReplacedKeys;
import io.schemafence.agent.upload.UploadKeys;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.NodeSchema;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.plugin.RawSchema;
import io.schemafence.protocol.plugin.RawSchemaFile;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Stores a node's own schema and its raw schema files, for a data-only backup. Each instance is used once. */
final class NodeSchemaWriter {
    private static final int EXTENT_BYTES = 1 << 20;

    private final ObjectStore store;
    private final Supplier<String> keys;
    private final NodeManifest.Builder manifest;
    private final ReferencedObjects objects = new ReferencedObjects();
    private final ReplacedKeys replacedKeys = new ReplacedKeys();
    private final List<ByteBuffer> frames = new ArrayList<>();
    private String key;
    private long length;

    NodeSchemaWriter(ObjectStore store, ReuseScope scope, NodeManifest.Builder manifest) {
        this.store = store;
        UploadKeys uploadKeys = new UploadKeys(scope.getWriterPrefix());
        this.keys = () -> uploadKeys.createKey("schema");
        this.manifest = manifest;
        this.key = keys.get();
    }

    /** Stores {@code rawSchema} and adds it and its objects to the manifest. */
    void writeSchema(RawSchema rawSchema) throws IOException {
        NodeSchema.Builder schema = NodeSchema.newBuilder()
                .setEpoch(rawSchema.getSchema().getEpoch())
                .setSchema(appendFile(
                        "schema.pb", rawSchema.getSchema().toByteString().newInput()));
        for (RawSchemaFile file : rawSchema.getFilesList()) {
            try (InputStream input = Files.newInputStream(Path.of(file.getPath()))) {
                schema.addRawFiles(appendFile(file.getName(), input));
            }
        }
        flushObject();
        relocateExtents(schema.getSchemaBuilder());
        schema.getRawFilesBuilderList().forEach(this::relocateExtents);
        manifest.setNodeSchema(schema).addAllObjects(objects.toSeries());
    }

    private void relocateExtents(StoredFile.Builder file) {
        for (int index = 0; index < file.getExtentsCount(); index++) {
            file.setExtents(index, replacedKeys.relocateExtent(file.getExtents(index)));
        }
    }

    private StoredFile appendFile(String name, InputStream input) throws IOException {
        StoredFile.Builder file = StoredFile.newBuilder().setName(name);
        for (byte[] content = input.readNBytes(EXTENT_BYTES);
                content.length > 0;
                content = input.readNBytes(EXTENT_BYTES)) {
            byte[] frame = Blobs.compress(content);
            file.setSize(file.getSize() + content.length)
                    .addExtents(Extent.newBuilder()
                            .setBlob(Blobs.createReference(key, length, frame))
                            .setUncompressedLength(content.length));
            frames.add(ByteBuffer.wrap(frame));
            length += frame.length;
            if (length >= Extents.MAX_LENGTH) {
                flushObject();
            }
        }
        return file.build();
    }

    private void flushObject() {
        if (length > 0) {
            String acknowledgedKey = ObjectWrites.writeObject(store, key, keys, ObjectContent.of(List.copyOf(frames)));
            replacedKeys.recordWrite(key, acknowledgedKey);
            objects.add(acknowledgedKey);
            manifest.setUploadedBytes(manifest.getUploadedBytes() + length);
            frames.clear();
            length = 0;
            key = keys.get();
        }
    }
}
