package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.memtable.EncodingDefects;
import io.schemafence.plugin.memtable.MemtableImage;
import io.schemafence.plugin.schema.HeaderConverter;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.ExpectedContent;
import io.schemafence.protocol.plugin.PinnedEntry;
import io.schemafence.protocol.plugin.PinnedMemtableImage;
import org.apache.cassandra.schema.TableId;

/** A reference to a memtable image in a spool file. */
record ImagePin(TableId tableId, MemtableImage image) implements Pin {
    @Override
    public long handle() {
        return image.handle();
    }

    @Override
    public PinnedEntry describeEntry() {
        return PinnedEntry.newBuilder()
                .setHandle(image.handle())
                .setTableId(SchemaConverter.convertId(tableId))
                .setFirstToken(image.firstToken())
                .setLastToken(image.lastToken())
                .setHeader(HeaderConverter.convertHeader(image.header()).toBuilder()
                        .setKeepsNonAsciiDeletions(EncodingDefects.hasMisorderedColumn(
                                image.header().columns())))
                .setExpectedContent(ExpectedContent.newBuilder().setImageCrc32(image.crc32()))
                .setMemtableImage(PinnedMemtableImage.newBuilder()
                        .setPath(image.region().getPath().toString())
                        .setOffset(image.region().getOffset())
                        .setLength(image.region().getLength())
                        .setSha256(image.sha256()))
                .build();
    }

    @Override
    public void release() {
        image.region().release();
    }
}
